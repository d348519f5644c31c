# `GROUP BY` of a key changed rollups, and sums over an inheritance tree

**How it showed.** A total's row had its region, and a sum was split in two.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Every column that the query named was added to the grouping, even from an aggregate or a grouping set.

**Fix.** Neither kind is added. Over an inheritance tree, where a key can occur twice, a query that would need one added is refused.

**Test.** `test/bugs/sql/B-group-by-a-key-changes-rollups-and-inherited-sums` and `B-grouping-by-a-key-gives-what-main-does`

**Cost.** Nothing.

**Tried afterwards.** Some fifty forms, against PostgreSQL and 0.4.0. See `grouping-by-a-key-mistakes-a-json-column.md` and `some-forms-of-grouping-by-a-key-fail.md`. The script also passes on a row host.
