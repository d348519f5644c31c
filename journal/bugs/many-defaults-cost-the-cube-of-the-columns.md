# Many defaults cost the cube of the columns

**Showed.** A fork's first `UPDATE` of a table with 700 defaults had no answer in 15 s, and the node went on computing.

**Found by.** An independent test (a model's).

**Cause.** Each default was checked against every column with the same text, and each check worked out the types of all the columns.

**Fix.** It reads the one column's type.

**Test.** `test/bugs/scale/C-the-first-write-of-a-table-with-many-defaults-*`.

**Cost.** None.
