# A child got another parent from a table that had landed whole in a branch

**Showed.** One side gave a parent's key to a new row and rewrote that table. It was then rebased, or a branch took it. Another side's new child landed under the new row, with no conflict.

**Found by.** Reading [an earlier fix](a-rewrite-hid-that-a-parent-was-another.md).

**Cause.** A table that landed whole got marks only on main.

**Fix.** A branch's copy gets them too. Main's rewritten rows have an origin that everyone has seen, so their marks name the transaction that renewed the key, and are read by that.
To doubt every parent of a copy that differs would refuse each new child after a rebased backfill.

**Test.** Four histories in `merges/B-a-child-gets-another-parent-once-that-table-has-landed-whole-in-a-branch`.

**Cost.** If any key has gained or lost a row, the merge reads its copy's keys once more. A row that main has only inserted is marked too, which counts against a side that lacks it, or under `--since`.
