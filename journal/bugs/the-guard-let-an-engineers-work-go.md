# The guard of uncommitted work let three kinds of it go

**How it showed.** With no conflict, main lost an untracked file that one winner had copied to `build/` and cleaned away, files that an engineer had staged after a winner left them, and an unpushed branch after a winner had cloned afresh.

**Found by.** An independent test of merges (a model's).

**Cause.** Any new file with the same contents passed for a new name, and a name such as `build/` then made it the next winner's to remove. A draft outlived the staging of its file. A git directory counted as kept if it still had a `HEAD`.

**Fix.** A copy where git would not show it is no new name. A renamed file's draft says that it is the engineer's, whatever its name. Any staging on main ends a draft, and a merge that restages a file renews it.
A git directory with another inode, or with a new `objects/` and another reflog, has been removed. Each local branch's commits must stay in some branch, unless merges made it. See [the design](../uncommitted-work.md#branches).

A second such test found that the first fix took a detached `HEAD`, a stash or a winner's branch for a lasting holder, and missed a separate git directory. It also refused a build's new clone, and the removal of a merged branch under SHA-256. All are mended.

**Test.** `test/bugs/merges/A-a-builds-copy-*`, `A-a-winner-resets-away-*` and `A-a-winner-that-clones-afresh-*`; `test/combine/uncommitted_owner_test.go`.

**Cost.** A merge into main that writes a branch reads both sides' refs once more, and the new commits. One that stages what an earlier winner left writes those files' entries again, and write-back then does the files.
A winner that deletes an engineer's unmerged branch, as after a squash, needs a choice.
