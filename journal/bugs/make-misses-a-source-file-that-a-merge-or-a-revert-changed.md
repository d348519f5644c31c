# `make` misses a source file that a merge or a revert changed

Inside a git working tree this is now fixed, by [another rule](../file-times.md). What follows is what was tried with times alone.

**How it showed.** A winner edited a source, and main ran `make` afterwards. In a trial with the winner merged, `make` built nothing, so the check tested main's build. After a revert main kept the reverted build.

**Found by.** The tester of the clients and connectors.

**Cause.** A file lands with the times that it had in the source.

**Fix.** For reverts only: a file whose contents are replaced gets the time of landing, and such files keep their order (`merge/times.go`).

**What failed.** The same was landed for merges, and undone. Its tester showed the same harm the other way round: a built file that lands then hides a later edit of the target's, or a new input of the fork's own. And after every merged commit `git apply --index` failed until the index was refreshed. Times cannot tell an input from an output, so no rule of times passes both cases. A revert has those faults too, but there the old bug struck every time that the target had built.

**Test.** `test/bugs/files/B-make-misses-a-source-file-that-a-revert-changed`. `B-make-misses-a-source-file-that-a-merge-changed` is expected to fail. `B-a-built-file-that-lands-hides-a-later-change-from-make` and `D-git-takes-a-merged-file-for-changed-until-its-index-is-refreshed` failed under the undone fix.

**Cost.** After a revert that does not restore git's index, or restores one that is split, sparse or of SHA-256, git's plumbing takes the reverted files for changed until `git status` has run.

**Tried afterwards.** Hard links kept one time and one inode number through reverts. Under the first version write-back gave the real file main's time. Reverts then had two regressions.

**Git's index.** A revert that restores `.git/index` now writes the files' new times into it, and changes nothing else. The index stays older than they are, so git still compares their contents. `D-git-takes-a-reverted-file-for-changed-until-its-index-is-refreshed` shows it. Keeping the old times where the target has written nothing since was weighed, and is wrong: a fork, or a directory outside the tree, may have built from the merged file.

**Why `make` stays open.** Let a fork write `x`, and main then write `y`. If `y` is built from `x`, the merge must leave `x` the newer. If `x` is built from `y`, it must leave `y` the newer. The two histories differ only in the text of the makefile, so any rule of times fails one.
For a revert, let the merge have written `p` and then `q`, and main then `y`. These three makefiles need `y` < `q`, `p` < `q`, and `q` < `p` or `q` < `y`: `y` is built from `q`; `p` is built from `q`, and was stale before the merge; `q` is built from `p` and `y`. No order gives all three. The case that is expected to fail is `B-a-built-file-that-a-revert-restores-hides-a-later-change-from-make`.
Every order, ties included, was then put to `make -q`. Of the merge's 3, none served both makefiles, and of the revert's 13, none served more than two.

**A rule that passes the cases.** Giving replaced files the time of landing in reverse order, in merges and reverts, was built. It passed both open cases and the three fixed ones above. But it broke two histories that are right today, so it was taken out:

- A fork edits `src`, builds, and edits it again. After the merge, `make` kept the build of the first edit.
- Main edits `src` and does not build. A fork edits and builds, and is merged and reverted. `make` kept main's old build.

No refusal is narrow either. Times cannot tell these histories from any other in which both sides have written a file.

**Tried afterwards.** `git diff-files` was clean after a revert with a plain index, one of version 4, an untracked cache or an intent to add. With an `--assume-unchanged` entry it still needs a refresh; `git status` was right.
