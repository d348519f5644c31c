# A crash lost commits inside which unknown code ran

**Showed.** A deferred trigger that was new on main or on a temporary table, or a held cursor that a `DO` block declared, turned `synchronous_commit` off. The commit was acknowledged, and a crash lost it. So was a `SELECT` on main from a view whose function wrote and did the same.

**Found by.** A review of [the earlier fix](a-crash-lost-what-code-had-committed-without-waiting.md) (a model's). The view was found while fixing it.

**Cause.** The door guessed which transactions could run such code, and which wrote.

**Fix.** The server [says so itself](../commits-that-do-not-wait.md), from inside the commit.

**Test.** `sql/A-a-crash-still-loses-commits-whose-code-turns-synchronous-commit-off`, `TestWhatCodeCommitsWithoutWaitingIsFlushed`, `TestPlainCommitsNeedNoSecondAndLeaveNoCursor`.

**Cost.** One more statement in each transaction of main, and in a branch's that writes and runs code. It adds no round trip and no sync.
