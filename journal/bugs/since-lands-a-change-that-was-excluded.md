# --since landed a change that had been excluded

**Showed.** An ancestor landed with `--exclude`. Its fork changed the excluded row and object, and landed with `--since`. They held the ancestor's changes, with no conflict.

**Found by.** The tester of the core's random histories, run again after [its relative](since-lands-a-left-out-change-once-a-sibling-has-passed-over-it.md) was fixed.

**Cause.** That fix counted only the gaps that leave everything out.

**Fix.** A gap counts if it has the file, the object or the whole table.

**Not covered.** By reading: a gap that names a few joined rows still does not count.

**Test.** The script of this name in `test/bugs/merges`. The model of `TestRandomTrees` now predicts the conflict.

**Cost.** That conflict.

**Tried afterwards.** Eleven scripted histories, on rows with and without a key and on objects, had new conflicts only on top of an excluded change. The model's change is as strict by reading, and the comparison is still exact. But seeds 1 to 4 also pass with the fix taken out, so only the script guards it.
