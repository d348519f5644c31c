# A table partitioned by hash could not be written on a row host

**How it showed.** It failed with XX000.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Its partitions' constraints named main's table by OID.

**Fix.** The hash is spelled out with built-in functions (`TestAHashPartitionsConstraintNamesNoTable` compares it with PostgreSQL's own).

**Test.** `test/bugs/main/D-hash-partitioned-table-cannot-be-written-on-a-row-host`

**Cost.** Keys of enums, arrays or records, with an operator class or collation of their own, of more than four columns or with an expression among several, still name the table, and fail as before. So do forks from before the upgrade.
