# A function of a temporary table's rows blocks the merge

**How it showed.** A fork accepted a function that returns a temporary table's rows. Calls and the fork's merge then failed: the type did not exist.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The function was kept in the fork's schema, where PostgreSQL drops it with the table.

**Fix.** It counts as a temporary object, and is refused as other such objects are.

**Test.** `test/bugs/migrations/D-function-of-a-temporary-tables-rows-blocks-the-merge`.

**Cost.** A new refusal. A fork that has such a function already must drop it.
