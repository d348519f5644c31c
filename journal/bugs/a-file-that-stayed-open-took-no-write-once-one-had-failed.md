# A file that stayed open took no write once one had failed

**How it showed.** A default mount's commit failed during a passing fault. Every later write to that file failed alike, by any descriptor, for as long as one stayed open.

**Found by.** `make promises`, [runs 47 and 48](../promise-checks.md#run-47).

**Cause.** The error was the file's, and stood until its last writer had closed.

**Fix.** It is owed to the descriptors that had an edit in the lost draft. A store has no descriptor, so it counts for all that can be mapped. Only an `fsync` settles the debt: a child or a `dup2` closes a copy and ignores the outcome.
Until then the descriptor cannot overwrite, which would land the later half of an edit. A log goes on after one refusal.

The file's pages are dropped before the error is given. They and their twins still have the lost bytes, so a program that stored those again would write nothing.

Linux gives the error to every descriptor that was open. Here an idle one's `fsync` gets it only while the writer has not, since `close` acknowledges too.

**Tests.** `TestAFailedCommitConcernsItsWriters` and `test/bugs/files/D-a-file-that-stays-open-takes-no-write-once-one-has-failed`

**Cost.** None. The mount's journal has new fields.
