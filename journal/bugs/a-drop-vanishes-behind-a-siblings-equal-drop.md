# A drop vanished behind a sibling's equal drop

**Showed.** Two forks dropped one table, and the second took the first. Once main had taken and reverted the first, the second's merge left the table, with no conflict. Taking main brought it back over the fork's own drop.

**Found by.** An independent test of merges (a model's). The release's check of promises had seen it once.

**Cause.** A change was only a difference from the base, and the base had the sibling's.

**Fix.** A merge that meets equal changes leaves an [echo](../equal-changes.md).

**Test.** `B-a-drop-does-not-land-once-a-siblings-equal-drop-was-taken-and-reverted`, and the model of definitions in `test/cells`.

**Cost.** A few more conflicts. Equal changes that an earlier release joined have no echo.
