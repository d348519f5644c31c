# --since landed a left-out change once a sibling had passed over it

**Showed.** One fork refreshed from its parent, and landed with `--since`. Another fork's rows and objects then landed with the parent's changes in them, with no conflict.

**Found by.** The tester of the core.

**Cause.** The first merge gave a receipt for the parent, with a gap. The test for a change on top of a left-out one asked only the receipt.

**Fix.** A version in a gap that left everything out counts as left out.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A second merge with `--since` the same snapshot now has that conflict too.

**Tried afterwards.** It did not hold [after `--exclude`](since-lands-a-change-that-was-excluded.md).
