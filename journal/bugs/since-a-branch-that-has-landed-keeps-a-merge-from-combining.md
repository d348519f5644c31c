# `--since` a branch that had landed kept a merge from combining

**Showed.** Five merges with `--since` and `--combine` were refused at changes that do not meet, since "each side has taken a merge that the other lacks".

**Found by.** The check of the promises, seed 74.

**Cause.** No [shared cut](forks-that-have-both-taken-main-cannot-combine.md) was looked for under `--since`. In all five the target had already taken all that `--since` named, so it left nothing out.

**Fix.** Such a merge gets the bases of a plain one, unless its target has a gap that an earlier `--since` may have made. All five land when replayed.

**Test.** The script of this name in `test/bugs/merges`. `TestRandomTrees` never makes such a merge.

**Still open.** If `--since` does leave something out, the true base is a merge of that cut and the shared one, which no branch ever held. Joining from either alone would land what was left out, or miss an undoing.
Comparing both results might do, but what is recorded of a change that was joined alone assumes one base. That was not tried. `D-since-keeps-a-winner-that-has-taken-main-from-combining` is marked as open.

**Cost.** None.

**Tried afterwards.** The join was right after the prepared branch had landed whole, or been reverted. After an exclusion it landed the excluded value, which [is mended](since-and-combine-land-a-change-that-main-has-excluded.md).
