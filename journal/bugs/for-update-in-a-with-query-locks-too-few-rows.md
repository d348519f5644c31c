# `FOR UPDATE` in a WITH query locked too few rows

**How it showed.** Rows that the outer query left out were not locked.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The lock becomes a STABLE call, so PostgreSQL folded the WITH query into the outer one.

**Fix.** A WITH query that locks is marked MATERIALIZED.

**Test.** `test/bugs/sql/B-for-update-in-a-with-query-locks-too-few-rows`

**Cost.** Nothing.

**Tried afterwards.** Locking `WITH` queries that feed updates, deletes and upserts agreed with PostgreSQL. Cursors did not: see `locking-cursor-returns-a-row-that-it-has-changed.md`. The script also passes on a row host.
