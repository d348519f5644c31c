# asyncpg could not read an enum after a refresh

**Showed.** Results had an OID for the enum that the fork's `pg_type` did not list.

**Found by.** The tester of clients and migrations.

**Cause.** A layer of the catalogs gave a type the number that its name had in the layer below, unless the type was a branch's copy. A refresh can put another of main's types under that name.

**Fix.** Every described type, and its array, gets the OID that it has in results.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Wrong guess.** That the type was not copied again. `ddl.Changed` did name it.
