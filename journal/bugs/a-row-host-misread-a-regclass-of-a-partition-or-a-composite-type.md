# A row host misread a regclass of a partition or a composite type (open)

**How it showed.** In a fork on a row host, a `regclass` that named a composite type, or a partition whose row a function takes, read as a number or as another relation.

**Found by.** The tester of [the fix for tables](a-row-host-misread-a-regclass-of-a-table-whose-row-type-is-used.md).

**Cause.** The host has a composite of that name under an OID of its own, and the check looked only for tables and views.

**Fix.** None. Refusing a value that names any of the host's composites passed this case, but also refused the table that a fork updates in `merges/B-a-regclass-of-a-composite-type-lands-as-a-row-hosts-number`, so it was taken back. Refusing only partitions was not tried.

**Test.** `test/bugs/sql/B-a-row-host-misreads-a-regclass-of-a-partition-or-a-composite-type`, marked as open.

**Cost.** None.
