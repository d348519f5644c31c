# A loop over listed grants revoked nothing

**Showed.** A migration that revokes whatever `role_table_grants` lists succeeded in a fork, and landed with the table still open.

**Found by.** An independent test (a model's).

**Cause.** A branch's catalogs are of an empty copy, which has one role and no grants.

**Fix.** A refusal only, of a text that both reads privileges and spells a grant or a revoke. To show them, each cut would need main's rights, with the branch's statements played over them. Refusing every read would stop `pg_dump` and most ORMs.

**Test.** `test/bugs/rights/A-a-migration-that-revokes-what-the-catalogs-list-revokes-nothing`.

**Cost.** A client that spells the statements itself still finds nothing.
