# A row host misreads a `regclass` of an extension's relation (open)

**Showed.** A row of main's named `pg_buffercache`. A fork on a row host read a number there, and an array of such values did not equal the same names. The row still landed with the right name after an update.

**Found by.** Whoever fixed [a plain `regclass`](a-regclass-from-a-row-host-lands-as-another-relation.md). The tester of that fix wrote the case.

**Cause.** The host's copy of main's rows holds the host's OID for the relation, while the fork's catalogs give it main's.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
