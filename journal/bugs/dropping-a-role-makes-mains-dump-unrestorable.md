# Dropping a role made main's dumps unrestorable

**How it showed.** The dump revoked from roles that were only numbers.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Tine's rows in `pg_init_privs` named roles, with nothing in `pg_shdepend`, and its objects took the user's default privileges.

**Fix.** Those privileges are revoked as objects are made, and on upgrade. From PostgreSQL 17 on the rows are listed in `pg_shdepend`. The audit rewrites any that are stale.

**Test.** `test/bugs/main/A-dropping-a-role-makes-mains-dump-unrestorable`

**Cost.** On PostgreSQL 15 and 16, a dump in the seconds after `REASSIGN OWNED` can still name the old owner.
