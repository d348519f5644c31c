# `--combine` gave an edit to the row that a choice had put in its place

**Showed.** Main and a fork each inserted a row with one key, and a second fork edited main's. The first landed with ours. The second's edit was then joined to the first's row.

**Found by.** Whoever gave rows their [births](../rows-and-their-keys.md#births) (a model), by reading.

**Cause.** Nobody had deleted a row, so the key had no mark.

**Fix.** A record says that a choice has been made between rows of different births. From then on a join at that key needs both sides to have the base's birth.
A mark would also protect children, but births can differ for one row, and it would then refuse merges that join nothing.

**Test.** `merges/B-combine-gives-an-edit-to-the-row-that-a-choice-put-in-its-place`. `TestRandomTrees` now forbids a join from one base unless all three are one row.

**Cost.** None.

**Afterwards.** An independent test of this fix (a model's) found that the record kept later forks from joining the row too, once main had written it 64 times and its birth was out of sight.
The record now names the choice's merge, and counts only if the base does not have it. The case is `D-after-one-choice-between-inserts-later-forks-cannot-join-a-busy-row`.
