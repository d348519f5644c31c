# Many names in one fork take a node past its memory

**Showed as:** 145,000 empty objects with long keys took a node to 603 MiB, of a budget of 512.

**Cause:** the index's cache never evicts the last lineage, and a branch's only limit is on the bytes that it writes.

**Open.** It needs a limit on a lineage's names, drawn from the budget. No fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
