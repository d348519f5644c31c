# A block that sets a varying setting cannot add a computed default

**Showed.** In a fork, a block put the time in a setting. It then failed with `0A000` at a column whose default was `now() + interval '1 day'`, `current_user` or another custom setting, and at a check that named one. One such refusal took 20 s.

**Found by.** The author of [the fix for other changes](block-that-sets-a-varying-setting-cannot-add-a-column.md), by reading. Its tester wrote the case.

**Cause.** It is what remains of a regression from [the fix for a block's settings](default-added-in-a-block-misses-the-blocks-settings.md). Such a change is kept under all the settings, so each new run of the block misses it, until the limit on texts.

**Fix.** None tried. Set the value before the block.

**Test.** `test/bugs/guards/D-block-that-sets-a-varying-setting-cannot-add-a-computed-default`, expected to fail.
