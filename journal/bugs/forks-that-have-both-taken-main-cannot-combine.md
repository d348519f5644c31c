# Forks that had both taken main could not combine

**Showed.** Two forks took the same change from main, or from a third branch, and then changed different columns and lines. `--combine` refused every key, and for rows gave no reason.

**Found by.** The tester of the core, from the promise check's `join` breaches.

**Cause.** A base was looked for only in the two lineages. A later cut of main, or a third branch's, is in neither.

**Fix.** Where the lineages' bases do not hold all that the sides share, the bases are the latest cuts that both have (`manifest/bases.go`). The schema's base is found as before. A row that is not joined for want of a base now says so.

**Test.** The script of this name in `test/bugs/merges`, `TestBothSidesHaveTakenTheSameWork`, `TestACutThatLeftSharedWorkOutIsNoBase`, and the model of `TestRandomTrees`.

**Cost.** Such a merge reads the third branch, and may copy its rows to the target's row host. If that branch is discarded meanwhile, reclaim waits for the merge.

**What was given up.** Nothing joins, as before, in these cases.

- The cut has left out work that neither side has left out. Both sides may then have a change that it lacks, and one side's undoing of that change would be lost.
- The third branch is discarded. Reclaim may already be removing its versions, and the base would then be an older one.
- The merge has a `--since` that [leaves something out](since-a-branch-that-has-landed-keeps-a-merge-from-combining.md).

**What failed.** The first try compared cuts with the target's present, which has no snapshot, and so turned down every base that had taken the target's work. The model showed that.

**Tried afterwards.** It lost an edit where both sides had chosen against the cut, which is now refused: see "Combining lost a value that both sides had chosen against". Where both had reverted it, the merge was refused. The third branch was discarded while the merge stood still for 9 s at each of three steps: before the plan it was refused, and after that it joined rightly, an undone change included. Row hosts were not tried.

A second reader found the model looser than it need be. The product's rule is fixed, so one outcome could be predicted. And `left` marks all that any merge with `--since` or an exclusion brings, whether or not that leaves a gap, so a needless refusal there would pass. It accepts no wrong contents, since each of the two outcomes is checked in full. It [predicts one now](the-model-of-random-trees-ignored-the-other-seeds.md).
