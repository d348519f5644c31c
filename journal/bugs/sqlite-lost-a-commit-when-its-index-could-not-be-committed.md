# SQLite lost a commit when its index could not be committed

**How it showed.** In a default mount, SQLite in WAL mode committed a row. The commit of its `-shm` file then failed, and the next transaction overwrote that row. No call failed.

**Found by.** Asking what else meets [a failed commit](a-file-that-stayed-open-took-no-write-once-one-had-failed.md) (a model's reading).

**Cause.** SQLite never syncs its index, so the mount commits that in the background. When the draft was dropped, the mapping went back to an older header, which ends the log too soon.

**Fix.** When a locked index or its log loses a draft, the mount has the index rebuilt, [as after a reset](../sqlite-across-a-reset.md).

**Test.** `TestAFailedCommitConcernsItsWriters`

**Cost.** None.
