# A waiter was not freed by ROLLBACK TO

**Showed.** A session that waited for a row of a transaction with over 256 locks went on waiting once that row was free.

**Found by.** It was a known issue.

**Cause.** The lock is a row made in a savepoint that has been released, so PostgreSQL waits for the whole transaction.

**Fix.** The waiter looks again after each check for deadlocks. One that itself has over 256 locks still waits as before.

**Test.** `sql/C-a-waiter-is-not-freed-by-rollback-to-after-256-locks`.

**Cost.** A subtransaction for each of up to 256 locks in a crowded table.
