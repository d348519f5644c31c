# Ours in the revert of a refresh undid main's edit

**Showed.** A fork took main's edit of a row, edited another column and landed. It reverted the refresh, and took ours for that row. Its next merge undid main's edit, where [Merging](../../docs/merging.md#revert) promises a conflict.

**Found by.** Whoever fixed [its relative](reverting-a-combined-refresh-that-has-landed-undoes-mains-edit.md), by reading. The tester of that fix made the case.

**Cause.** Main held its edit in a version from after the refresh. No gap had that version, so the fork counted as having seen it. Files and objects did the same, and so did a later version that was main's or a sibling's.

**Fix.** A revert reports the keys at which it replaced a later version. At those, all that the branch wrote or took between the merge and the revert is a gap. Its own part goes with the revert's gap (`Made.Later`), and any other branch's is in the receipt for that branch.

**Not built.** Naming only the version that ours replaces misses an earlier one, which may be the one that main holds. An earlier try stopped at the lack of a cut to end the stretch with. But a revert does cut its target when it is queued, and a choice is void for any later version.

**Test.** `TestOursInTheRevertOfARefreshSparesMainsEdit`, and the two scripts in `test/bugs/merges` whose names begin like this one.

**Cost.** Two optional fields. A redo closes the branch's own part, but not the others: a version that it took from another branch in that stretch is still a conflict once. Past 256 rows, or with a key that is not of integers, text or UUIDs, the gap has the whole table.

**Tried afterwards.** Later work after such a revert, in a fork and on main, landed rightly, on a row host and on PostgreSQL 15 too. 37 random webs of merges, reverts and `--since` gave the same conflicts and rows as the code from before.
