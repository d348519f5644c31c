# A one-row insert took a default that had been dropped

**Seen.** In a table that a fork had made, `ADD COLUMN … DEFAULT x`, `DROP DEFAULT` and then an `INSERT` of one row stored `x` for null, even in a `NOT NULL` column.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The column is added to the versions table with `x` as its physical default, so that older versions read it. The direct form of an insert wrote `DEFAULT` there for a column that has none.

**Fix.** It writes `NULL` (`rewrite/direct.go`), which also mends the tables that exist. The physical default stays.

**Test.** `test/bugs/migrations/A-insert-takes-a-default-that-was-dropped`.

**Cost.** None. Values that 0.4.0 stored this way cannot be told from ones that a user gave, and stay.
