# Grouping by a key failed under the star of a whole row

**Showed.** In a fork, `SELECT (t).* FROM t GROUP BY 1` failed with `42803` although the first column is the key. It works on main.

**Found by.** Whoever fixed [other stars](grouping-by-a-key-fails-under-some-stars.md). That file lists more forms that still fail.

**Cause.** A number is counted only through the stars whose columns Tine knows.

**Fix.** `(t).*` is read as `t.*`, if the binder is sure that `t` is the item of `FROM` and no column.

**Test.** `test/sql/testdata/scripts/grouping.sql`, and the script of this name in `test/bugs/sql`.

**Cost.** None.

**Tried afterwards.** Positions, renamed columns, outer joins, `ROLLUP`, subqueries and functions in `FROM` held.
