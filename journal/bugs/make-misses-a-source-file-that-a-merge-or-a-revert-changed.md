# `make` misses a source file that a merge or a revert changed

**How it showed.** A winner edited a source, and main ran `make` afterwards. In a trial with the winner merged, `make` built nothing, so the check tested main's build. After a revert main kept the reverted build.

**Found by.** The tester of the clients and connectors.

**Cause.** A file lands with the times that it had in the source.

**Fix.** For reverts only: a file whose contents are replaced gets the time of landing, and such files keep their order (`merge/times.go`).

**What failed.** The same was landed for merges, and undone. Its tester showed the same harm the other way round: a built file that lands then hides a later edit of the target's, or a new input of the fork's own. And after every merged commit `git apply --index` failed until the index was refreshed. Times cannot tell an input from an output, so no rule of times passes both cases. A revert has those faults too, but there the old bug struck every time that the target had built.

**Test.** `test/bugs/files/B-make-misses-a-source-file-that-a-revert-changed`. `B-make-misses-a-source-file-that-a-merge-changed` is expected to fail. `B-a-built-file-that-lands-hides-a-later-change-from-make` and `D-git-takes-a-merged-file-for-changed-until-its-index-is-refreshed` failed under the undone fix.

**Cost.** After a revert, git's plumbing takes the reverted files for changed until `git status` has run.

**Tried afterwards.** Hard links kept one time and one inode number through reverts. Under the first version write-back gave the real file main's time. The two faults that reverts keep are regressions, and are expected to fail: `B-a-built-file-that-a-revert-restores-hides-a-later-change-from-make` and `D-git-takes-a-reverted-file-for-changed-until-its-index-is-refreshed`.
