# Grouping by a key failed under some stars

**Showed.** `42803` for a `json` column under the `*` of a join with `USING` or an alias, and for a key that is grouped by a number after such a `*`.

**Found by.** Whoever fixed [other forms](some-forms-of-grouping-by-a-key-fail.md), and their tester.

**Cause.** Only the stars of tables in plain joins were spelled out, and any other counted as one result. So a number after a subquery's `*` worked if that had one column, or by luck, which is why the docs and a tester disagreed.

**Fix.** A number is counted through the columns of each star. A join's star is spelled out if it covers a column with no equality.

**Still fails.** If Tine does not know a star's columns, as of most functions or of a subquery with `WITH` or `VALUES`. With a `json` column, also if the join has a column that no name can single out.

**Test.** `test/sql/testdata/scripts/grouping.sql` and `test/bugs/sql/D-grouping-by-a-key-fails-under-some-stars`.

**Cost.** None.

**Tried afterwards.** About 80 statements against PostgreSQL 18 and 15. None that worked before fails. One that failed [gave a wrong answer](a-variable-stands-in-for-a-column-of-a-grouped-star.md), and fails again. Besides the forms above, `42803` remains for a number after the star of an outer query or of the alias of a `USING`, and under `TABLESAMPLE` or a join whose alias renames its columns.
