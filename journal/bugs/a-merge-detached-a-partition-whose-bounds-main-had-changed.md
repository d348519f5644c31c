# A merge detached a partition whose bounds main had changed

**How it showed.** A fork dropped a partition, and main attached it again with wider bounds. After theirs, it was detached on main, and its table no longer showed its rows.
With no drop at all, any change to the schema by an earlier fork was a false conflict over that partition.

**Found by.** The tester of [the fixes to dropped partitions](theirs-kept-a-partition-but-deleted-its-rows.md). The second form was found while fixing it.

**Cause.** A merge detached each partition that had moved since the base, even if it was main that had moved it.

**Fix.** It leaves one that is already where the merge wants it.

**Test.** In `test/bugs/merges`: `B-theirs-detaches-a-dropped-partition-whose-bounds-main-changed` and `D-a-migration-conflicts-once-main-has-changed-a-partitions-bounds`.

**Cost.** None.

**Tried afterwards.** A tester ran 69 histories on this build and the one before. The fix had left a sub-partition under main's parent if both sides gave it the same bounds, so it now compares parents too: `B-ours-leaves-a-sub-partition-under-the-wrong-parent`. The tester also found [an older loss](ours-emptied-a-partition-whose-bounds-main-had-changed.md).
