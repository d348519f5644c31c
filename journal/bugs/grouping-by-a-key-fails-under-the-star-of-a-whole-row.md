# Grouping by a key fails under the star of a whole row (open)

**Showed.** In a fork, `SELECT (t).* FROM t GROUP BY 1` fails with `42803` although the first column is the key. It works on main.

**Found by.** Whoever fixed [other stars](grouping-by-a-key-fails-under-some-stars.md). That file lists more forms that still fail.

**Cause.** A number is counted only through the stars whose columns Tine knows.

**Not fixed.** None was tried. Name the columns.

**Test.** `test/bugs/sql/D-grouping-by-a-key-fails-under-the-star-of-a-whole-row`, marked as open.
