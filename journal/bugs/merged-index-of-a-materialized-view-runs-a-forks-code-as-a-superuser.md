# A merged index of a materialized view runs a fork's code as a superuser

**How it showed.** A fork indexed a materialized view on `id + f(1)`, with a function of its own, and merged. The function then reported `postgres` as its user.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A merge refuses code that an index can reach, but looked only at the valid indexes of tables. Tine reads a materialized view as a superuser at each refresh, and the planner folds the call.

**Fix.** The check covers the indexes of materialized views too, and main's indexes that are not valid, and the functions of range types. For the last two, only the merge was seen, and not the run.

**Test.** `test/bugs/main/A-merged-index-of-a-materialized-view-runs-a-forks-code-as-a-superuser`

**Cost.** Such a change must be made on main.
