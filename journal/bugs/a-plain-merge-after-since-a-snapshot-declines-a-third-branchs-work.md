# A plain merge after --since a snapshot declines a third branch's work

**Showed.** A winner landed with `--since` a snapshot that held a third branch's row, and then again without `--since`. The second merge did not bring the row, and a merge of the third branch then succeeded without it too.
Without the second merge, or with the ancestor as the base, the row lands.

**Found by.** Whoever tried to break the fix to [its relative](since-a-snapshot-declines-what-its-branch-took-from-a-third.md). It is older than that fix.

The tester of the core later found that main also counted as having seen the row, so a refresh overwrote it.

**Cause.** The source has the third branch's work only as versions of the stretch that the snapshot declined. The second merge skipped those, and gave a receipt for the third branch with no gap.

**Fix.** That receipt gets an owed gap for what the source's lineage took in during any stretch that the merge skips (`passedOver` in `manifest/owed.go`). A merge of the third branch [lands it](what-since-passed-over-cannot-land-later.md).
A source that has it only in that way does not offer it, so further merges of the winner go on as before.

**Test.** In `test/bugs/merges`, the script of this name and `A-what-a-plain-merge-after-since-declined-is-overwritten`.

**Cost.** If the snapshot also held a change to the schema, the third branch's merge is a conflict.
