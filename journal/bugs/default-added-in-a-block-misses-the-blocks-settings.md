# A default that a block adds misses the block's settings

**Showed as:** a `DO` block set `app.tenant` and added a column whose default reads it. Earlier rows got the value from before the block.

**Cause:** the change is translated, and its default computed, between two runs of the block, when its settings have been rolled back.

**Open.** The value would have to be computed as the step runs, but it is part of the generation, which is made before. No fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
