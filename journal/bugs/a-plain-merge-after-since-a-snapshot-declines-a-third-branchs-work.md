# A plain merge after --since a snapshot declines a third branch's work

**Showed.** A winner landed with `--since` a snapshot that held a third branch's row, and then again without `--since`. The second merge did not bring the row, and a merge of the third branch then succeeded without it too.
Without the second merge, or with the ancestor as the base, the row lands.

**Found by.** Whoever tried to break the fix to [its relative](since-a-snapshot-declines-what-its-branch-took-from-a-third.md). It is older than that fix.

**Cause.** Not traced. A guess: the winner has the third branch only through the stretch that the snapshot declined, so the second merge passes over those rows and still gives a receipt for them.

**Still open.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges` is expected to fail.
