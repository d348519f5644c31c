# A row host misread a regclass of a partition or a composite type

**How it showed.** In a fork on a row host, a `regclass` that named a composite type, or a partition whose row a function takes, read as a number or as another relation.

**Found by.** The tester of [the fix for tables](a-row-host-misread-a-regclass-of-a-table-whose-row-type-is-used.md).

**Cause.** The host has a composite of that name under an OID of its own, and the check looked only for tables and views.

**Fix.** The host refuses a table whose value names such a partition, as it does for any other partition. There is none for a composite type. Refusing a value that names any of the host's composites passed this case, but also refused the table that a fork updates in `merges/B-a-regclass-of-a-composite-type-lands-as-a-row-hosts-number`, so it was taken back. Copying main's number instead was given up on reading: a table with no key is followed by the text of its rows, which each server would spell differently.

**Test.** `test/bugs/sql/B-a-row-host-misreads-a-regclass-of-a-partition`, and `test/bugs/sql/B-a-row-host-misreads-a-regclass-of-a-partition-or-a-composite-type`, marked as open.

**Cost.** Forks on a row host cannot read a table that names such a partition.

**Tried afterwards.** Values that named a partitioned partition, a quoted one in another schema, a view or a table were refused, and so was one in an array. A null and a system catalog were read. Once main writes such a value, forks from before that lose the table too.

**Since then.** [Such a column is refused](../stored-object-numbers.md).
