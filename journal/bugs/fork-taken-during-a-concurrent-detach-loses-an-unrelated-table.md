# A fork taken during a concurrent detach lost another table

**How it showed.** Reading it failed with 42P01, for good.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.let_go` dropped side tables in the first transaction, and only the second put them back.

**Fix.** It is skipped for such a statement.

**Test.** `test/bugs/main/B-fork-taken-during-a-concurrent-detach-loses-an-unrelated-table`

**Cost.** Nothing.
