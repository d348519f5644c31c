# A prepared git branch stopped every landing

**How it showed.** A prepared branch ran `git switch -c task`. No fork that committed there could land `--since` it: "both sides changed refs/heads/task".

**Found by.** An independent test of the clients (a model's).

**Cause.** The base has that ref and main does not, so main seemed to have deleted it.

**Fix.** If `--since` leaves out the making of the source's checked-out branch, that ref stays out. Its new commits land in the target's own branch.

**Test.** `test/bugs/merges/D-no-winner-can-land-since-a-prepared-branch-that-made-a-git-branch`.

**Cost.** None.
