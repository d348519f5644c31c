# A git reset undid a merge that overtook it

**How it showed.** An engineer's bare `git reset` succeeded beside a landing, and took the landed commits out of main's history.

**Found by.** An independent test of git under real use (a model's).

**Cause.** Git reads `HEAD`, writes the index, lets go of its lock, and only then moves `HEAD` to what it read. A merge that was waiting for the lock lands in just that gap.

**Fix.** Both mounts refuse `HEAD.lock`, as they do `index.lock`, to a git whose index has been replaced from outside. A default mount does so only if it then writes `ORIG_HEAD`: without that, another mount's `git status` failed a commit whose message was being written.

A default mount first heard of that git when it opened the index, and so missed a merge that landed after its read of `HEAD`. A second test showed that with `git checkout -b`. A git's first reading now counts from its opening of `HEAD`. That needs `/proc`, to tell it from an earlier process of its number. Without that the gap remains, as two gits on a disk have it.

**Test.** `test/bugs/merges/A-a-git-reset-that-a-merge-overtakes-succeeds-and-undoes-the-winner`, and `A-a-git-reset-undoes-a-merge-that-lands-before-it-opens-the-index` with the case that it runs.

**Cost.** One look at the index for each `HEAD.lock` and each git, and a read of `/proc` for each opening of `HEAD` or the index.

**Afterwards.** An independent test of this fix (a model's) found that another mount's `git status` then failed a git which had yet to open the index. That stretch now counts only if `HEAD`'s reflog has changed too. The case is `D-git-fails-if-another-mount-ran-git-status-before-it-read-the-index`.

A second such test found that two absent reflogs passed for equal: `A-a-git-reset-undoes-a-merge-in-a-repository-without-reflogs`.

The gap stayed open in every pod, since the keeper had a PID namespace of its own. It now has `hostPID`, which `TestTheManifestsOnARealKubelet` checks. The container's control group still ends its processes.

In gVisor or a virtual machine all calls come from one server, and the gap remains. A refusal was considered. But git reads `HEAD` again before it moves it, so the overtaken reset makes the same calls, with the same bytes, as a deliberate one to the earlier commit. Only a refusal of every reset for some time after each merge would catch it. That is a guess at how long git can stall, and on a busy branch no reset would ever pass.
