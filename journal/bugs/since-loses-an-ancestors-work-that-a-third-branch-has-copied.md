# --since lost an ancestor's work that a third branch had copied

**Showed.** `prepared` landed in `staging`, or in main. Its fork took that branch's changes, and landed elsewhere with `--since prepared`. Merges of staging and then of prepared both landed, without prepared's row and object.

**Found by.** The tester of the fixes to `--since`, with random histories of unique rows.

**Cause.** The first merge skipped staging's copies, and gave a receipt for staging with no gap. The second skipped them as received, and gave a receipt for prepared.

**Fix.** A merge is a conflict if the target has received writes of the source's without what they took from another branch (`stranded` in `manifest/owed.go`). Merging that branch first ends it. Theirs leaves a gap.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict, even if the ancestor wrote nothing.

**What was given up.** Landing the copies. Nothing has recorded whether the ancestor changed the schema. An owed gap from the first merge would record it, but would refuse the ancestor's own merge if it had.

**Tried afterwards.** About 1,200 random histories on one node, with reverts, exclusions and reclaim, showed no new lost or doubled write. One met [the conflict where nothing is skipped](since-conflicts-over-a-refresh-that-brought-nothing.md). Not tried: faults, row hosts, PostgreSQL 15, data from 0.4.0.
