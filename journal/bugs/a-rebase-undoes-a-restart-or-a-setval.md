# A rebase undid RESTART IDENTITY and setval

**How it showed.** The next key was main's, though main had not changed.

**Found by.** An independent review of the design (a model's).

**Cause.** A merge only moves sequences forward, and the heir began at main's position.

**Fix.** The heir takes a position that is behind main's, unless main has drawn since the two last met. For a table's sequence main must also have written to the table, since siblings draw from it too.

**Test.** `test/bugs/merges/B-a-rebase-undoes-a-restart-or-a-setval`

**Cost.** A query in a rebase for each sequence that the branch has set.

**Afterwards.** An independent test of applications (a model's) found two more ways. In a sequence that the fork had made, its restart was not behind main's position, since main had none: the fork's now always stays.
And the fork's own draws from main's sequence passed for main's, which also refused a rebase under a lower maximum. Only draws after the fork's last now count. Nothing says whose the earlier ones were.
The cases are `B-a-rebase-undoes-the-restart-of-a-sequence-that-the-fork-made`, `B-a-rebase-undoes-the-restart-of-a-free-sequence-from-which-only-the-fork-has-drawn` and `D-a-fork-that-restarts-a-sequence-under-a-lower-maximum-cannot-rebase`.
