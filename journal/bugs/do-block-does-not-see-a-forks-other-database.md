# A function did not see a fork's other database

**How it showed.** `pg_database` lacked it inside a function or `DO`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A function's translation serves every branch, so it could not hold their names.

**Fix.** The door sets them before each statement that may run such code.

**Test.** `test/bugs/assorted/B-do-block-does-not-see-a-forks-other-database`

**Cost.** A read of the manifest and a round trip for those statements.
