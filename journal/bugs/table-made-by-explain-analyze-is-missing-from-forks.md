# A table made by EXPLAIN ANALYZE was missing from forks

**How it showed.** Later forks failed with 42P01.

**Cause.** It fires no event trigger, and nothing compared the descriptions with the catalogs.

**Fix.** A round of the reclaimer does (`audit.sql`, `audit_test.go`). It adopts what was missed, and where a history can have a gap it gives the table new side tables and makes the old refuse.

**Test.** `test/bugs/main/B-table-made-by-explain-analyze-is-missing-from-forks`

**Cost.** Each round scans the catalogs and describes up to 20 objects. A fork taken before the next round lacks the table.
