# A revert undid an equal change that two branches had met

**Showed.** Two forks dropped one index. The first landed, and the second took main and landed too. A revert of the first merge brought the index back, over the second's drop, with no conflict.

**Found by.** The seeded model of definitions, in 5 of 300 further histories.

**Cause.** Main kept the [echoes](../equal-changes.md) that a merge into it made, but not those that its source brought from a merge elsewhere.

**Fix.** It keeps both. One that the reverted merge or an earlier one had brought already does not count.

**Test.** Seeds 61, 115, 178, 278 and 279 of `TestHistories/definitions`, which now always run.

**Cost.** None.
