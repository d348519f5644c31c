# EXPLAIN named a dropped index

**Showed.** In a fork, a plan used an index that the fork had dropped, and scanned beside one that it had added. `usage` said clean.

**Found by.** An independent trial (a model's).

**Cause.** A fork's plan reads main's table, by main's indexes.

**Fix.** It is refused if a table of the statement is not main's present one with the same indexes, and is otherwise [counted as a difference](../counting-sql.md).

**Test.** `TestSQLThatIsRefusedOrDiffersIsCounted`, `TestExplainIsRefusedOnARowHost`

**Cost.** No `EXPLAIN` of a branch's own tables, or on a row host. Its translation is not kept.
