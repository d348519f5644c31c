# A detached partitioned table loses its history

**How it showed.** The audit distrusted a table right after a plain `DETACH PARTITION`. Before the audit came round, a fork showed main's later writes to it.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The partition was itself partitioned, and older than its parent. Tine adopted the two in the order of their OIDs, so the parent came second, and took the new triggers off the leaves.

**Fix.** Partitioned tables that have side tables already are followed first. The audit finds a table that 0.4.0 left so.

**Test.** `TestAPartitionedTableKeepsItsHistoryOnceItLeavesAYoungerParent`

**Cost.** None.
