# A merge emptied a child that main had added

**How it showed.** A fork retyped a column, and main made and filled a child with `INHERITS`. The merge emptied the child.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `TRUNCATE` without `ONLY`. Changes to columns and checks reach children as well.

**Fix.** It truncates `ONLY` the table, and a change that would reach children which the table has gained is a conflict.

**Test.** `test/bugs/merges/A-merge-of-a-rewritten-table-empties-a-child-that-main-added`.

**Cost.** None.
