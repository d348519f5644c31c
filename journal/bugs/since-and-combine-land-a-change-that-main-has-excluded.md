# `--since` and `--combine` landed a change that main had excluded

**Showed.** Main took a prepared branch without its change to a row. A winner that inherited the change took main, and each edited another column. The winner's merge with `--since` and `--combine` landed the excluded value. Until [the fix before](since-a-branch-that-has-landed-keeps-a-merge-from-combining.md) it had been a conflict.

**Found by.** The tester of that fix.

**Cause.** Main had received all of the prepared branch, so `--since` was taken to leave nothing out, and the join started from main's shared cut. That cut lacks the excluded value, which then looked like the winner's own change. The test of random trees never makes such a merge, so it could not notice.

**Fix.** A `--since` does without a shared cut if it may hold any write in a gap of the target's.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict, as before, even if the gap is in another table.

**Tried afterwards.** It stayed a conflict when `--since` named a child of the excluded branch, and when a third branch made the exclusion and then landed.
