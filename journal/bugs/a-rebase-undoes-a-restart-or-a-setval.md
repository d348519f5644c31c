# A rebase undid RESTART IDENTITY and setval

**How it showed.** The next key was main's, though main had not changed.

**Found by.** An independent review of the design (a model's).

**Cause.** A merge only moves sequences forward, and the heir began at main's position.

**Fix.** The heir takes a position that is behind main's, unless main has drawn since the two last met. For a table's sequence main must also have written to the table, since siblings draw from it too.

**Test.** `test/bugs/merges/B-a-rebase-undoes-a-restart-or-a-setval`

**Cost.** A query in a rebase for each sequence that the branch has set.
