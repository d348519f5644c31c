# A merge into main recomputed a keyless row's stored column

**Showed.** A stored column's function had been replaced. A fork updated another column of a row without a key, and kept the stored 110. After the merge main had 120. So it had after a change of key, or where rows traded unique values.

**Found by.** Whoever fixed [the same for plain updates](a-merge-into-main-recomputes-a-stored-column.md).

**Cause.** Such a row lands as a removal and an addition, and no statement can write a stored column.

**Fix.** The merge is refused if it removes a row and adds one with the same stored value and inputs, and main would compute another value (`checkKept` in `land/stored.go`). It need not know which removal belongs to which addition. The new rows of a fork that is older than the function still land, and get main's values.
It is a refusal and not a conflict, since a choice that left out only the addition would lose the row.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One more query for each stored column that depends on your function. A fork that is older than the function is also refused if it deletes one row and inserts another with the same inputs.

**Still open.** PostgreSQL would keep the value: `D-a-merge-into-main-cannot-keep-a-keyless-rows-stored-column`. By reading, a revert and a table that lands whole still take the new values. Nobody can change the rows that a revert brings, so a refusal there would have no remedy.

**Tried afterwards.** Thirty merges of tables with a stored column, with type modifiers, domains, renames, partitions and changed expressions, met no false refusal, on PostgreSQL 18 and on a row host. Nor did those that PostgreSQL 15 can run. A second reader found the changed case as strict about wrong values, and it fails without the fix.

**Since then.** Both are [a conflict](a-revert-or-a-whole-table-recomputes-a-stored-column.md).
