# A superuser's merge reached other roles

**Showed.** Where a superuser owned the tables, a merge created a fork's extension in a schema of another role's. It also repeated `ALTER DEFAULT PRIVILEGES FOR ROLE payroll GRANT SELECT ON TABLES TO PUBLIC`, which opens all that this role makes later. No release had it.

**Found by.** A second reading (a model's) of [extensions](../lent-extensions.md) in a branch.

**Cause.** Both run as the tables' owner, and PostgreSQL was the only judge. It counts a superuser among the members of every role.

**Fix.** The merge judges by the memberships and grants that were made, as PostgreSQL would an ordinary owner, and otherwise reports a conflict. A schema of `pg_database_owner`'s passes, or `public` would not.

**Test.** `test/bugs/sql/A-a-superusers-merge-reaches-other-roles`.

**Cost.** A migration that relies on a superuser's `FOR ROLE` needs one `GRANT` of that role on main first.
