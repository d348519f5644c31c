# `make` missed a source file that a merge or a revert had changed

**How it showed.** A winner edited a source, and main ran `make` afterwards. In a trial with the winner merged, `make` built nothing, so the check tested main's build. After a revert main kept the reverted build.

**Found by.** The tester of the clients and connectors.

**Cause.** A file landed with the times that it had in the source.

**Fix.** A file whose contents are replaced gets the time of landing (`merge/times.go`). One time for all was the first idea, and would have made a fork's stale output look fresh, so they keep their order. New files, git's own, and those whose time was set on purpose keep theirs.
Times cannot be right both ways: a built file that lands now looks newer than a source that the target changed meanwhile and did not build. Sources land far more often than outputs, which conflict whenever both sides build.

**Test.** `test/bugs/files/B-make-misses-a-source-file-that-a-merge-or-a-revert-changed`

**Cost.** Such a file's modification time differs between the source and the target, so git reads it once more.
