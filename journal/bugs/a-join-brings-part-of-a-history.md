# A join brought part of a history

**How it showed.** Two sides made a git branch of one name from different commits, and the result lacked some of the source's. A winner that landed `--since` a shallow fetch gave main a history with a hole, and `git gc` failed.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The first was replayed as if the target had reset it. The second passed over missing parents because the source was shallow, though `shallow` stayed out.

**Fix.** The first is merged, unless the target really lacks the base's commit. Missing objects are excused only by a file that the target has or gets; otherwise it is a conflict on the repository.

**Test.** `test/bugs/merges/B-a-git-branch-that-both-sides-made-lacks-some-of-the-sources-commits` and `test/bugs/merges/B-a-winner-that-lands-since-a-shallow-fetch-breaks-git-gc-in-main`.

**Cost.** None.
