# A merge into a branch landed a null past a partition's own NOT NULL

**Showed.** The target made a column `NOT NULL` in one partition, and the source's null landed there.

**Found by.** The tester of the core.

**Cause.** The conditions for landing rows had only the table's own `NOT NULL`s.

**Fix.** They have each partition's too.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One more query for each that the source lacks.

**Tried afterwards.** Nulls in another partition landed, as did refreshes of forks that had added a column, or renamed or dropped that one.
