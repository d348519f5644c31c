# A function that sets a custom setting broke the catalogs on a row host

**Showed.** Main had a function with `SET app.skip_audit = 'on'`. A fork on a row host failed at any look at the catalogs, and no fork could change what depends on that function.

**Found by.** The tester of clients.

**Cause.** Both copy the function into a scratch database, as a role with no rights. PostgreSQL lets it put an unknown setting in a function only if it has been granted `SET`.

**Fix.** That role is granted each custom setting that the schema's functions have in a `SET` clause.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** A row of `pg_parameter_acl` for each such name, and one query for each trial in such a schema.

**Not covered.** A branch cannot bring in a new name, since it could then grant itself any. Nor are an extension's settings granted.

**Tried afterwards.** Names with capitals, accents and three parts held on a row host.
