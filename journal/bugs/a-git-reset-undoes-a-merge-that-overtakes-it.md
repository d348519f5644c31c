# A git reset undid a merge that overtook it

**How it showed.** An engineer's bare `git reset` succeeded beside a landing, and took the landed commits out of main's history.

**Found by.** An independent test of git under real use (a model's).

**Cause.** Git reads `HEAD`, writes the index, lets go of its lock, and only then moves `HEAD` to what it read. A merge that was waiting for the lock lands in just that gap.

**Fix.** Both mounts refuse `HEAD.lock`, as they do `index.lock`, to a git whose index has been replaced from outside. A default mount does so only if it then writes `ORIG_HEAD`: without that, another mount's `git status` failed a commit whose message was being written.

A default mount first hears of that git when it opens the index. A merge that lands between its read of `HEAD` and that is not noticed. Nothing aims a merge at that gap, and two gits on a disk have it too.

**Test.** `test/bugs/merges/A-a-git-reset-that-a-merge-overtakes-succeeds-and-undoes-the-winner`.

**Cost.** One look at the index for each `HEAD.lock`.
