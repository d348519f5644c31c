# Logical decoding sent a dropped column's values

**Showed.** A slot got a row of Tine's for each value of a column that main dropped.

**Found by.** An independent test (a model's).

**Cause.** The copy was filled by `CREATE TABLE AS`, and is concealed only at that statement's end.

**Fix.** It is made empty, and then filled.

**Test.** `test/bugs/main/D-logical-decoding-sends-every-value-of-a-column-that-main-drops`.

**Cost.** `INSERT` logs each row much as `CREATE TABLE AS` did. It was not timed.
