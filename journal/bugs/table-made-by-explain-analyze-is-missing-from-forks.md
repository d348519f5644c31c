# A table made by EXPLAIN ANALYZE was missing from forks

**How it showed.** Later forks failed with 42P01.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** It fires no event trigger, and nothing compared the descriptions with the catalogs.

**Fix.** A round of the reclaimer does (`audit.sql`, `audit_test.go`). It adopts what was missed, and where a history can have a gap it gives the table new side tables and makes the old refuse.

**Test.** `test/bugs/main/B-table-made-by-explain-analyze-is-missing-from-forks`

**Cost.** Each round scans the catalogs and describes up to 20 objects. A fork taken before the next round lacks the table.

**Tried afterwards.** The audit ran in two tight loops beside three sessions of DDL, `CONCURRENTLY` statements and merges, and distrusted nothing; a few comparisons failed on objects that had just changed. After each step of 29 odd migrations it distrusted one table, rightly: see `detached-partitioned-table-loses-its-history.md`. It described objects again after `CLUSTER`, renaming a role or an index that a view names, dropping a table's last child, and `pg_upgrade` from 15. On PostgreSQL 15 it distrusted nothing during `pg_repack`, and logged nothing after a failover. It cannot mend a table whose column had a temporary type that has gone.
