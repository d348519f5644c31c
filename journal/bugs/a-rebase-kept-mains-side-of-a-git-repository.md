# A rebase kept main's side of a git repository

**How it showed.** The branch lost its reflog and its commits with no ref, and was left on main's git branch.

**Found by.** An independent test of the mounts (a model's).

**Cause.** A join keeps the target's, and a rebase's target is a copy of main.

**Fix.** [The branch pulls main](../git-in-layers.md#a-rebase).

**Test.** `test/bugs/files/*-a-rebase-with-combine-*`, `TestAWinnerKeepsItsOwnRepositoryThroughLandingsAndRebases`

**Cost.** A rebase reads each of git's files that either side has written.
