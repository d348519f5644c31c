# Main could not drop a column of a table keyed by ltree

**How it showed.** The statement failed for want of an operator.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The copy was caught up by a bare `IN`.

**Fix.** It uses the key's own operators.

**Test.** `test/bugs/main/D-main-cannot-drop-a-column-of-a-table-keyed-by-ltree`

**Cost.** Nothing.
