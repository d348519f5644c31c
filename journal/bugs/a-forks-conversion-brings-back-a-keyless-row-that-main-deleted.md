# A fork's conversion brought back a keyless row that main had deleted

**Showed.** A fork landed a row in a table without a key, and converted a column. Main deleted the row. The fork took main and landed, with no conflict, and the row was back.

**Found by.** The tester of the fixes to merges.

**Cause.** Main's ledger had the row's addition and its removal, which come to nothing. So the refresh found no writes to the rebuilt table, and never set them against the fork's own copy of the addition.

**Fix.** For a table that the target has rebuilt, that is always done. The refresh is then a conflict, as for any other write of main's.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A refresh reads the fork's earlier entries in such a table.

**Tried afterwards.** The row stayed deleted after theirs in the refresh, when a child made the conversion, when a sibling deleted the row, and when main reverted the merge. Refreshes went ahead after the fork had removed the row itself, or landed the conversion. There is [a new false conflict](refresh-conflicts-over-a-converted-keyless-table-that-main-left-out.md) once main has left the table out.
