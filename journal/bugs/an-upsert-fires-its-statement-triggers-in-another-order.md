# An upsert fires its statement triggers in another order

**Showed.** After an upsert, PostgreSQL fires the statement triggers of `UPDATE` and then those of `INSERT`. A fork fired those of `INSERT` first. It is not a regression.

**Found by.** Whoever tried to break the fixes to upserts.

**Cause.** An upsert becomes an `INSERT` and an `UPDATE`, and each fired its own statement triggers as it began and ended. So `BEFORE UPDATE` came after the first row, too. `MERGE` fired them in the order of its clauses,
and each clause counted only its own columns for `UPDATE OF`, where PostgreSQL counts those of all.

**Fix.** The writers are told all of the statement's commands and columns. The first to begin fires every `BEFORE` statement trigger, and the first to end every `AFTER` one, in PostgreSQL's order.

**Test.** The script of this name in `test/bugs/sql`, and `merge_order.sql` in `TestScripts`.

**Cost.** None.

**Tried afterwards.** Eight upserts and five `MERGE`s, with transition tables, cascades, partitions, a loop and a `WITH`, fired their triggers in main's order. Two differences are older than the fix. A row that `MERGE` moves between partitions is in the update's transition table, where main has it in the deletion's and the insertion's. And on PostgreSQL 15 main's upsert fires `UPDATE OF` a generated column whose inputs it does not assign, and a fork's does not.
