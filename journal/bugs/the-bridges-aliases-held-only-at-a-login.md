# The bridge's aliases held only at a login

**Showed.** `DROP DATABASE` and `CREATE DATABASE` of a name that `--database` gave both succeeded, and a login by that name still had the old tables.

**Found by.** An independent test (a model's).

**Cause.** Only the bridge knew the names, and it reads no statements.

**Fix.** It gives them to the door in a setting at the login. The door resolves them in those two statements and in `TEMPLATE`.

**Test.** `test/bugs/sql/B-through-the-bridge-a-database-that-is-dropped-and-made-again-keeps-its-rows`.

**Cost.** `CREATE DATABASE` of such a name now fails with `42P04` unless the first database is empty, though `pg_database` does not list the name.
