# A bulk insert at REPEATABLE READ took quadratic time

**Showed.** 8,000 rows took over 12 s, and 25,000 over five minutes.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** `tine_run.latest` inserted and deleted the same key for each row, and passed over all its dead versions.

**Fix.** Each call has a key of its own. The column is widened as the runtime is installed.

**Test.** `sql/C-a-bulk-insert-at-repeatable-read-takes-quadratic-time`.

**Cost.** None.
