# A dropped identity column broke every fork's catalogs

**Seen.** Once main had dropped an identity column, each read of a fork's catalogs failed with `column "........pg.dropped.1........" … does not exist`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL leaves `attidentity` set on a dropped column, and `pgcatalog/sql/facts.sql` asked for its sequence by name.

**Fix.** That query skips dropped columns.

**Test.** `test/bugs/migrations/D-identity-column-dropped-on-main-breaks-every-forks-catalogs`.

**Cost.** None.
