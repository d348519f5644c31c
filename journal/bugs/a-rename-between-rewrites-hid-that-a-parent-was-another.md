# A rename between rewrites hid that a parent was another

**Showed.** A parent was inserted anew between two rewrites of its table, which had another name at one of them. The other side's new child landed under it.

**Found by.** An independent test of recent fixes (a model's).

**Cause.** A table's earlier side tables were found by its name.

**Fix.** On main, a rename also renames the sets that its transaction has retired. A branch's side tables note their table's serial, in the description of their first column, so that Tine's tables keep their format.

**Test.** `merges/B-a-child-gets-another-parent-if-main-renames-the-table-between-two-rewrites`, `merges/B-a-child-gets-another-parent-if-a-fork-rewrote-the-table-under-a-passing-name`.

**Cost.** None. Side tables that an earlier release made are still found by name.
