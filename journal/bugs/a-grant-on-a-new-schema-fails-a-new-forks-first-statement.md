# A grant on a new schema failed a new fork's first statement

**Showed.** "tuple concurrently updated", once main's open transaction with a `GRANT` on that schema committed.

**Found by.** The tester of the clients and connectors.

**Cause.** The branch role is granted a schema's use when a fork first needs it. PostgreSQL has the second of two changes to a row of `pg_namespace` wait, and then fails it.

**Fix.** That grant is tried again, under the name that the schema then has, if any. `tine.grants_lock` would have made it wait for every open transaction that has granted anything.

**Test.** The script of this name in `test/bugs/main`.

**Cost.** As before, the statement waits for that transaction.

**Tried afterwards.** Its test passes on PostgreSQL 15. Nothing else was tried.
