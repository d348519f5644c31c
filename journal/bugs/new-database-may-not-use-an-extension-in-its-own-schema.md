# A new database could not use an extension in a schema of its own

**How it showed.** It gave "permission denied" until some branch had used the first database.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The branch role was admitted only to the catalog's schemas, and an empty database has only `public`.

**Fix.** It is admitted to extensions' schemas too.

**Test.** `test/bugs/assorted/D-new-database-may-not-use-an-extension-in-its-own-schema`

**Cost.** Nothing.
