# A crash lost what code had committed without waiting

**Showed.** A procedure on main turned `synchronous_commit` off and committed. `CALL` returned, PostgreSQL was killed, and the rows were gone.

**Found by.** An independent test of the manual (a model's).

**Cause.** The door turns the setting on only before its own commit. A procedure's commits are over by then. Deferred triggers and held cursors run after that, inside the commit, and could turn it off again, in a fork too.

**Fix.** After a transaction that may have ended so, the door commits a marker durably before it says that the session is ready, also if the statement failed. Sessions share that commit. A fork's deferred triggers end by turning the setting on.

**Test.** `sql/A-a-crash-loses-what-a-procedure-committed-on-main-with-synchronous-commit-off`, `TestWhatCodeCommitsWithoutWaitingIsFlushed`.

**Cost.** One more durable commit after `CALL` or `DO` outside a block, and after a transaction that declared a held cursor. Main pays it for every write only if it has both a deferrable trigger of the user's and code that may change a setting.

**A fault of the case.** It could not run in 3 of 82 tries. It had paused the WAL writer in the middle of a flush, so no commit could finish, and the door rightly answered `08007`. It now pauses the writer only while that sleeps.
