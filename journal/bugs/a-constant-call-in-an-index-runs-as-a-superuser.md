# A constant call in an index runs as a superuser

**How it showed.** An immutable function in an index on `id + f(1)` reported `postgres` as its user when its owner truncated the table.

**Cause.** The planner folds the constants of a table's index expressions for whoever reads the table, and Tine reads as a superuser.

**Fix.** None yet. Refusing such an index is not enough, since an SQL function that is inlined can be replaced later. Every read of main's tables would have to be planned as their owner.

**Test.** `test/bugs/main/A-a-constant-call-in-an-index-runs-as-a-superuser`

**Cost.** It is open.

**Tried afterwards.** A fork's `INSERT` and a merge of rows ran the function as `postgres` too, so mending the event triggers alone would close nothing. A session folds the call once, for whoever plans first, but any invalidation makes it fold again. Twelve ways for a fork to merge such a call were tried: only an index of a materialized view got it run as a superuser, and that is fixed.
