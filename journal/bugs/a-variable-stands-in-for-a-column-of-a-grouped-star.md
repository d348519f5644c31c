# A variable stood in for a column of a grouped star

**Showed.** In a fork's function with `#variable_conflict use_variable` and a variable `id`, `SELECT * FROM t JOIN u USING (id) GROUP BY t.id, u.id` gave the variable's value for the column, if `t` has a `json` column.

**Found by.** The tester of [the fix that caused it](grouping-by-a-key-fails-under-some-stars.md). No release has it.

**Cause.** The star is spelled out, and a column that `USING` merges has only its bare name.

**Fix.** A join's star is left alone if such a variable would take the place of one of its names. So the query fails with `42803`, as it did before. Without `use_variable`, it fails with `42702`.

**Test.** `test/bugs/sql/B-a-variable-stands-in-for-a-column-of-a-grouped-star`.

**Cost.** None.
