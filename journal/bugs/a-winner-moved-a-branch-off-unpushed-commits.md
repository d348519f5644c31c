# A winner moved a branch off unpushed commits

**How it showed.** After a winner's `git reset --hard HEAD~`, an engineer's commit was only in main's reflog. In a bare repository, or one with reftables, a winner could remove any branch. None was a conflict.

**Found by.** Reading the guard, after an independent test (a model's).

**Cause.** A reflog counted as a holder, so that amendments would land. A git directory was known by its index, and reftables were not read.

**Fix.** A moved branch must keep the engineer's commits, or have their changes in its new ones. That covers bare repositories and a detached `HEAD`. Reftables are read, with their stashes. See [the design](../uncommitted-work.md#branches).

A second test had one winner tag a branch and delete it, and the next delete the tag. So a tag no longer counts as a holder.

**Cost.** A landing that commits reads the tip of each local branch once more. An amend that rewrites an engineer's unpushed line needs a choice, as does any with SHA-256.

**Test.** `test/bugs/merges/A-a-winner-moves-a-branch-*` and `A-a-winner-removes-a-branch-from-a-reftable`, `A-an-engineers-branch-goes-*`, `A-an-engineers-commits-on-*`; `TestWinnersResetOnlyWhatWinnersHaveCommitted`, `TestReftablesAreReadAsGitReadsThem`.
