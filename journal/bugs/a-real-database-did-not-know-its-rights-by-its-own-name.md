# A real database did not know its rights by its own name

**How it showed.** `has_database_privilege(current_database(), 'CREATE')` said that the database did not exist.

**Found by.** It was on the project's list of bugs with no case.

**Cause.** The function took the server's names, and `current_database()` gives the branch's.

**Fix.** It has stand-ins, which go by the branch's list. An existing database gets them at its next login (`walls.sql`).

**Test.** `TestADatabasesRightsGoByItsOwnName`, `sql/D-a-real-database-does-not-know-its-rights-by-its-own-name`

**Cost.** Where 0.6.0 made the template, each new database's first login makes seven functions.
