# A second rewrite hid the first from a fork's transaction

**How it showed.** A REPEATABLE READ transaction read a table as empty.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** One sequence held the last rewriter, and each overwrote it before committing.

**Fix.** A rewrite updates its table's row in `tine.rewrites`. An older snapshot sees the earlier version, whose xmax says whether that has committed.

**Test.** `test/bugs/main/B-second-rewrite-on-main-empties-a-table-in-a-forks-transaction`

**Cost.** Format 5 gains a table.
