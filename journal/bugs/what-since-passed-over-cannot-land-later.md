# What --since passed over could not land later

**Showed.** A winner had taken later work of some branch than its base had, and landed with `--since`. Every merge that had the earlier work was then a conflict, even if there was no such work. That was 11 of the 18 breaches of one check of the promises.

**Found by.** The tester of the fixes to merges, and the check of the promises.

**Cause.** A receipt holds all of a branch up to one cut, and all three stores skipped whatever it held. So [an owed gap](since-declines-what-the-ancestor-took-from-a-third-branch.md) could only be waived.

**Fix.** A merge whose source has seen part of an owed gap reopens that part (`manifest/owed.go`). A version that was first written there is not skipped, whoever holds the copy. The gap then shrinks, and gives way to the source's own gaps and the merge's exclusions.
Forks of main from in between inherit the gap, so their refresh reopens it too. A table without a key counts main as not having taken those rows until they land, so none is doubled.

**Still open.** The conflict remains if `--since` also left out a change to the schema (`D-what-since-passed-over-cannot-land-with-a-change-to-the-schema`). Schemas merge from a base, and no instant holds a branch's later changes without its earlier ones.
Nothing says which branch made a change, so any change that was left out counts. It also remains for main's own writes, which have no versions, after a table has landed whole, and if a later `--since` holds part of the gap.

**Test.** `TestWhatSinceHasPassedOverLandsOnce`, `TestWhatSinceHasPassedOverCanBeLeftOutOrReverted`, and in `test/bugs/merges` the script of this name, `D-since-conflicts-over-earlier-work-that-does-not-exist` and `D-prepared-cannot-land-once-a-winner-has-taken-a-siblings-work`.

**Cost.** A merge that makes such a gap reads one more schema. One that reopens it reads all that the source's lineage has written. Merges into main that meet one gap take turns.
If such a merge also brings later work of that branch, a revert counts all that lies between as not seen.

**What was given up.** Lowering what the target has received, for that one merge, would land the later work twice. Leaving tables without a key out of the fix would have kept the conflict for any database with an audit trail.

**Tried afterwards.** 36 kinds of change were passed over, from `TRUNCATE` and `setval` to grants and rewrites. Each landed rightly or was refused. In 1,377 random histories of keyed and keyless rows, with exclusions, reverts, reclaim and a row host, none was seen to be newly refused.
They found [one new bug](since-skips-passed-over-work-that-the-source-has-taken.md), [an older loss](since-loses-an-ancestors-work-that-a-third-branch-has-copied.md) that this fix no longer hid behind a conflict, and [an older doubling](since-lands-a-keyless-row-twice-if-main-has-it.md).
