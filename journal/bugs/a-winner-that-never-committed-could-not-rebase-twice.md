# A winner that never committed could not rebase twice

**How it showed.** A fork of a prepared branch landed `--since` that, with no commit of its own, and was rebased. The next round's rebase found no base for `.git`.

**Found by.** An independent test of the queue's recipe (a model's).

**Cause.** The first rebase copies the prepared branch's reflog, and no merge ever offers that copy. The base that is made by taking out the prepared work kept the copy's write, and lost the note that it was only a copy. So main seemed to lack part of the base.

**Fix.** The made base keeps its copies, each less the prepared work.

**Test.** `test/bugs/merges/D-a-winner-that-never-commits-cannot-rebase-twice-if-its-prepared-branch-has-a-commit`.

**Cost.** None.
