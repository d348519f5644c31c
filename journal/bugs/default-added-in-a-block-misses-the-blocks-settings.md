# A default that a block added missed the block's settings

**Showed.** A `DO` block set `app.tenant` and added a column whose default reads it. Earlier rows got the value from before the block.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** The change is translated, and its default computed, between two runs of the block, when its settings have been rolled back.

**Fix.** When a routine comes to an `ALTER` that may add a column, it reports its settings with the text. The default is computed under those, and the translation serves only those.
At first a default that read the setting through a function failed, because the trial got only the settings that the statement names. It now gets those that its functions name.

**Test.** The script of this name in `test/bugs/guards`.

**Cost.** A block that gives a setting a new value on every run, such as the clock's, and then adds a column whose default may read a setting, fails with `0A000`.

**Tried afterwards.** Blocks that add columns in a loop, with a setting that changes each time round, work. One whose setting differs from run to run [was refused, which is since mended for most changes](block-that-sets-a-varying-setting-cannot-add-a-column.md).
