# Dropping a temporary table made main's transactions queue

**How it showed.** Unrelated transactions ran one at a time, and deadlocked.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Every DROP locked and refreshed every partitioned table's entry.

**Fix.** A DROP refreshes what it has locked, and one of temporary objects alone does nothing.

**Test.** `test/bugs/main/C-dropping-a-temporary-table-makes-mains-transactions-queue-and-deadlock`

**Cost.** Nothing.

**What failed.** Its rehearsal still reported the tables that the transaction had locked earlier, so it is no longer rehearsed.
