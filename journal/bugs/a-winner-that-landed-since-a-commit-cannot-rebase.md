# A winner that had landed since its parent's commit could not rebase

**How it showed.** Nobody else had written, and `.git` was a conflict. So was a file or row that both had edited.

**Found by.** A model that used Tine as a user would.

**Cause.** Main had the winner's work and not its parent's, and no instant is like that.

**Fix.** A merge makes [that base](../moved-ancestors.md#a-base-that-no-instant-has).

**Test.** `test/bugs/merges/D-a-winner-*`, and the manual's whole recipe in `D-the-queues-recipe-fails-once-its-branches-are-rebased`

**Cost.** Such a merge reads two more instants.
