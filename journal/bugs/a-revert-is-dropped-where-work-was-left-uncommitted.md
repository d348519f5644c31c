# A source's undoing was dropped where the target had its work uncommitted

**How it showed.** Theirs for `.git` landed a fork's line as an uncommitted change. The fork reverted it and merged again, and main kept the line.

**Found by.** An independent test of git under real use (a model's).

**Cause.** What the target's file had beyond its index was taken for the target's own work, and put back on top.

**Fix.** If a side has changed a lower layer and left the one above as the base has it, that one merges by the three-way rule.

**Test.** `test/bugs/merges/B-after-theirs-for-a-repository-a-later-merge-drops-the-sources-undo`, and a history with `git reset` in `TestWorkThatChangesItsLayerStays`.

**Cost.** None.
