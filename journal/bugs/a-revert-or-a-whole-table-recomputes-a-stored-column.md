# A revert, or a table that landed whole, recomputed a stored column

**Showed.** A stored column's function had been replaced. A revert on main brought a row back with 120 where it had held 110. A fork's new table landed with the same change.

**Found by.** Whoever fixed [the same for rows without a key](a-merge-into-main-recomputes-a-keyless-rows-stored-column.md).

**Cause.** No statement can write a stored column, and `checkKept` passed over both kinds of landing.

**Fix.** A row that would get another value is a conflict on its table, unless an update spares that column (`checkKept` in `land/stored.go`, and the template `outdated`). Ours accepts the new values.
It is not a refusal, since a table may hold values of two functions, and its deleted rows could then never be brought back.

**Test.** `B-a-revert-on-main-recomputes-a-stored-column`, `B-a-table-that-lands-whole-recomputes-a-stored-column` and `B-a-revert-or-a-whole-table-changes-stored-values-unasked` in `test/bugs/merges`.

**Cost.** One more pass over the landing rows for each stored column that depends on your function.

**Still open.** The old values cannot be kept without the old function: `D-a-revert-or-a-whole-table-cannot-keep-stored-values`.

**Tried afterwards.** A tester merged and reverted 23 changes to tables with stored columns: new, rewritten, emptied, renamed and with changed expressions. One met a new conflict, though no function had been replaced: its function is overloaded for a domain and its base type. A stored column that passes `tableoid` to a function fails the merge, as it did before the fix.
