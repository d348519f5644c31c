# A row host misreads a `regclass` of an extension's relation

**Showed.** A row of main's named `pg_buffercache`. A fork on a row host read a number there, and an array of such values did not equal the same names. The row still landed with the right name after an update.

**Found by.** Whoever fixed [a plain `regclass`](a-regclass-from-a-row-host-lands-as-another-relation.md). The tester of that fix wrote the case.

**Cause.** The host's copy of main's rows holds the host's OID for the relation, while the fork's catalogs give it main's.

**Fix.** The host refuses such a table, as it does one whose `regclass` names the user's tables. It checks the rows of each copy and each pull.

**Not built.** Sending main's numbers. A table with no key is followed by a digest of its rows' text, which the two servers would have to spell alike. The host's OID cannot go into the fork's catalogs either, since it may be that of one of main's tables.
`sql/D-a-row-host-refuses-a-regclass-of-an-extensions-relation` asks for the table to be read, and is open.

**Not covered.** By reading: a value inside a composite, the constant default of a new column, and rows that a host copied under an earlier release.

**Test.** The script of this name in `test/bugs/sql`. It takes the right name or the refusal.

**Cost.** A host makes one call for each `regclass` column of each row that it copies or pulls.

**Tried afterwards.** Nulls, empty arrays, a quoted column and a table without a key were still copied. The refusal missed an older relative: a `regclass` that names a table whose row a function takes read as a number. The changed case fails on the earlier build.

**Open case.** [`sql/B-a-row-host-misreads-a-regclass-inside-a-composite`](a-row-host-misreads-a-regclass-inside-a-composite.md).
