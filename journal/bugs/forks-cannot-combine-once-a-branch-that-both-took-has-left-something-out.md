# Forks cannot combine once a branch that both took has left something out

**Showed.** Two branches had both taken a third, which had reverted a merge, or taken one with `--exclude`. `--combine` then refused changes that do not meet, since "each side has taken a merge that the other lacks".
It does so even if the reverted merge wrote nothing, or the exclusion matched nothing. Nothing is lost. `49fb307` refuses both cases too.

**Found by.** The check of the promises, seed 73: three of its ten `join` breaches, in two webs.

**Cause.** By reading, it is the first limit of [the fix for forks that had both taken main](forks-that-have-both-taken-main-cannot-combine.md). `isExact` (`manifest/bases.go`) turns down a base with a gap that neither side has.
The sides had received that work by another way, so they lack the gap. The check does not ask which keys the gap holds.

**Fix.** None has been tried. Such a base is in doubt only at the keys that were left out, so the others could be joined. Until then, take ours or theirs, and make the other change again.

**Test.** In `test/bugs/merges`, `D-forks-cannot-combine-once-a-branch-that-both-took-has-reverted-a-merge` and `D-forks-cannot-combine-once-a-branch-that-both-took-has-excluded-something`. Both are open, and each passes without its revert or exclusion.

**Cost.** None.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
