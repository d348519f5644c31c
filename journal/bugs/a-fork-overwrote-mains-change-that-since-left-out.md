# A fork overwrote main's change that `--since` had left out

**How it showed.** A prepared branch landed a row. Its child took main, and merged into an older fork with `--since`, which left that row out. That fork then changed the row, and overwrote main's value with no conflict. Objects went the same way. 0.4.0 has it too.

**Found by.** The promise check, in run 22, as a `partial` breach. Its tester reduced it.

**Cause.** An ancestor that is left out whole gets no receipt, and so no gap. But the fork does get a receipt for main, whose cut holds the ancestor's landing. With the origin unknown, main's version counts as seen by its stamp.

**What failed.** The first fix gave the target a receipt for that ancestor which was all gap. It ended the overwrite, for rows and objects. But a tester found that the ancestor could then no longer be merged into that fork, and that after theirs its unlanded rows never reached main.
It also failed `TestSinceLandsNoKeylessRowThatMainHasTakenFromTheAncestor`. It was undone. The author's own trial had missed this, because main's unrelated writes made that later merge a conflict on both builds.

The second made the `--since` merge itself a conflict, by adding that ancestor to the plan's `Owed`. `TestRandomTrees` and the other cases with `--since` passed. It was not kept: theirs passes that conflict and leaves the same state,
it refuses a merge that the docs promise, and there was no time to run the tests of `test/sql` or to have a tester try it.

**Fix.** That refusal with no way past it: a merge whose `--since` leaves anything out cannot also bring main's writes. Merging main into the target first always lifts it.
It also ends a false conflict at "branch main", which such a merge left behind even if main had written nothing, and makes a special conflict for tables without a key needless.

**Test.** `test/bugs/merges/A-a-fork-overwrites-mains-change-that-since-left-out`. `A-an-ancestors-row-never-reaches-main-after-since-and-theirs` and `D-an-ancestor-that-since-left-out-can-no-longer-be-merged` show what the first fix broke.
