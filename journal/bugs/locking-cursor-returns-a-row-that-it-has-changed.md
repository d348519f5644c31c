# A locking cursor returned a row that its transaction had since changed

**How it showed.** After `DECLARE … FOR UPDATE` and an `UPDATE` or `DELETE`, `FETCH` gave the old row, where PostgreSQL passes over it. So did a PL/pgSQL loop over such a cursor.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A row's claim is NULL if the transaction has changed the row since the query began, and the query kept each row whose claim was not false.

**Fix.** It keeps only those whose claim is true.

**Test.** The end of `test/sql/testdata/scripts/row_locks.sql`.

**Cost.** None.
