# A fork taken during a concurrent detach showed the partition empty

**How it showed.** It had no rows under its own name.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The rows leave in the statement's first transaction, and descriptions changed in its second.

**Fix.** The first marks the partition as refused.

**Test.** `test/bugs/main/B-fork-taken-during-a-concurrent-detach-shows-the-partition-empty`

**Cost.** A fork from that window cannot use the partition.
