# READ COMMITTED fails with 40001 once rows have been sent

**How it showed.** `SELECT … FOR UPDATE` of 2,000 rows failed when it met a writer at the last, in a plain query and through a cursor.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A statement that loses a race is run again, which it cannot be once its output is flushed.

**Fix.** The door holds back 4 MiB of such a statement's rows. **Cursors, and larger results, still fail.**

Declaring the cursor again at its first `FETCH` was considered, and not built. It would show rows that were written after `DECLARE` had returned, which is a wrong answer in place of an error.

**Test.** `test/bugs/sql/D-for-update-of-many-rows-meets-a-writer`. `D-read-committed-fails-with-40001-once-rows-have-been-sent` is still open, for its cursor.

**Cost.** That memory, and a later first row.
