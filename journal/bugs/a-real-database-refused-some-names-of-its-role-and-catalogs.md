# A real database refused some names of its role and catalogs

**How it showed.** A function's `SET role` to the login, a whole row of `pg_database` in a join, and a `WITH` query named for the catalog that it reads were refused. All passed in 0.6.0.

**Found by.** An independent test (a model's) of the fix that stopped the door from renaming users' columns.

**Cause.** That fix did not count a setting's value as a role, took a `WITH` query's name to hold in the whole statement, and left alone a word that might be a column.

**Fix.** `WITH` has PostgreSQL's scopes. Where a word is in doubt, the catalog's view gets the catalog's name as an alias, and the server decides (`conduit/rename.go`).

**Test.** `TestAWordIsRenamedOnlyWhereItNamesACatalogOrTheRole`, `sql/D-a-real-database-now-refuses-some-names-of-its-role-and-catalogs`

**Cost.** After such an alias, an error's position is off by its length.
