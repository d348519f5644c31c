# A sibling that had been rebased was no base

**How it showed.** One fork landed, was merged into another, and was rebased. The other then had "no base in common" with main, and could neither combine nor rebase.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The instant that the two shared was of the branch that the rebase had replaced, and reclaim may take such a branch.

**Fix.** While its name lives on, that branch is kept for each fork that has merged it, until the fork merges that name again, or is itself rebased.

**Test.** `test/bugs/merges/D-a-fork-that-took-a-sibling-cannot-combine-once-that-has-landed-and-rebased`.

**Cost.** At most one replaced branch is kept for each pair of a fork and a name that it has merged.
