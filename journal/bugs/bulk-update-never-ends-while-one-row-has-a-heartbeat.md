# A bulk update never ended beside a heartbeat

**How it showed.** An UPDATE of 10,000 rows ran until it was cancelled, while another session updated one of them twenty times a second.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A statement that loses a race starts again with no locks, so a row that changes faster than it runs wins every time.

**Fix.** After three losses and a second, an UPDATE, DELETE or MERGE that is not by key first takes its table's EXCLUSIVE lock in the branch. It goes on without if that takes half of `deadlock_timeout`.

**Test.** `test/bugs/sql/C-bulk-update-never-ends-while-one-row-has-a-heartbeat`

**Cost.** The table's other writers in that branch then wait for its transaction.
