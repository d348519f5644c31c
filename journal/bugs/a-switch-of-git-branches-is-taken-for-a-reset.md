# A switch of git branches was taken for a reset

**How it showed.** A fork checked out an older branch, and `--combine` forced main's `master` back to it. A rebase did the same to the fork while main had an older branch checked out. The commits were then on no ref.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The join merged the three commits that `HEAD` named, whichever branches those were on.

**Fix.** A branch that is checked out loses commits only if the other side has taken them from that very branch. Anything else is a conflict on the repository.

**Test.** `test/bugs/merges/A-a-fork-that-checks-out-an-older-git-branch-resets-mains-master-to-it`, `test/bugs/merges/A-a-winner-that-starts-its-next-git-branch-rewinds-mains-master`, `test/bugs/merges/A-a-rebase-while-main-has-an-older-git-branch-checked-out-drops-masters-commits-on-both-sides`, and `TestASwitchOfBranchesRewindsNone`.

**Cost.** An amend of a commit that has landed on a branch of another name is now a conflict.
