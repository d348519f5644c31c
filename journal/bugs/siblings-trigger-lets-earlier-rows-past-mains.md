# A trigger that a sibling brought let a fork's earlier rows past main's

**Showed.** A fork wrote a row, and then took a sibling's new trigger. The sibling landed, and then the fork did, with no conflict. The trigger never saw the row.

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** An ordinary trigger counted as having run if the source has it.

**Fix.** The merge that brings such a trigger records a *lapse* in the branch's schema: the trigger, and the last transaction of each branch whose rows it missed. Lapses pass on with the schema.
A target that has the trigger already, and has not received those transactions, takes it for one that has not run (`land/triggers_brought.go`).

**What was given up.** A conflict for every trigger that a merge brings would turn away the merge queue's winners. A conflict for every trigger that came by a merge would hit rows written after it.

**Test.** The script, and `TestASiblingsTriggerMissesOnlyTheRowsBeforeIt`.

**Cost.** A branch's stored schema has one more list. A merge that brings a trigger reads the target's writes to that table.

**Not covered.** Rows that the trigger's own maker had before it made the trigger leave no lapse, even if `--since` lands the trigger ahead of them.

**Tried afterwards.** The script fails on the build from before the fix. It held after the fork altered or rewrote the table, and through a child. Rows that had landed already, main's own rows and a winner's with `--since` were not refused. The fix as first made missed a trigger that was renamed together with its function.
