# A row without a key did not pass on after a refresh left its table out

**Showed.** A fork added a row and landed, and then took main with that table left out. A sibling that took the fork never got the row.

**Found by.** The tester of the promises, with random webs of merges.

**Cause.** A ledger's entries that main has received are skipped, since they arrive as main's. The fork had no copy of main's to pass on.

**Fix.** Those of them that the source has not cancelled land after all (the template "uncancelled"). That is counted by value, and so also covers a choice of theirs, which leaves no gap.
Going by the source's gaps would have doubled the row after a reverted refresh, which does cancel it.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A branch that passes on main's writes has its own entries of each table without a key read once more.

**Tried afterwards.** The script fails on the build from before the fix. Some thirty routes by hand, through siblings and children, with exclusions, reverts, added columns and a reload, and 71 random webs on row hosts. Two routes leave a row twice, as they did before this fix: a refresh that is reverted, left out of a merge back and redone; and ours in a refresh, after the fork and main have each reverted a sibling's deletion.
