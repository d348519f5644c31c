# Dropping a table partitioned by hash broke it in forks

**How it showed.** Writes, and reads of a partition, failed with XX000.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Its partitions' constraints named the dropped table by OID.

**Fix.** The hash is spelled out with built-in functions (`TestAHashPartitionsConstraintNamesNoTable` compares it with PostgreSQL's own).

**Test.** `test/bugs/main/D-dropping-a-hash-partitioned-table-on-main-breaks-it-in-forks`

**Cost.** Keys of enums, arrays or records, with an operator class or collation of their own, of more than four columns or with an expression among several, still name the table, and fail as before. So do forks from before the upgrade.
