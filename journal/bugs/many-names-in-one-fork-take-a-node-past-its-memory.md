# Many names in one fork took a node past its memory

**Showed as:** 145,000 empty objects with long keys took a node to 603 MiB, of a budget of 512.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the index's cache never evicts the last lineage, and a branch's only limit was on the bytes that it writes.

**Fix:** a write or merge is refused if it takes a lineage's names past a limit that is drawn from the budget: 448 MiB by default, or about 900,000 names. Whatever does not add to them goes on, so a branch that is already past it can be read, rid of its own files, and merged. A rename, or an edit that splits an extent, adds to them. A [local mount](a-local-mount-past-the-limit-on-names-cannot-remove-them.md) was stuck at first.

**Test:** the script of this name in `test/bugs/guards`, and `TestALineagesNamesAreLimited`.

**Cost:** the limit. Removing one of main's files takes room too.

**What did not work:** a plain quarter of the budget, with which that node peaked at 537 MiB. It now peaks at 482 to 488. Writes that race can each pass the limit by their own size, and several full lineages that are in use at once are not counted together.

**Tried afterwards.** At the limit, a default mount could append to, replace and remove the branch's files, but not rename one or overwrite a byte in its middle. A local mount that had passed the limit refused removals too, and its branch could not be merged.

**It came back.** The case failed in a run of CI, at 525 MiB. Eight more runs on a busy machine peaked at 509 to 518, with or without the latest fixes, so it had passed by luck or by a quiet machine.
The program's own pages take 69 MiB, which with the memtables is more than the 80 that the heap's limit left for them. Leaving 128 gave peaks of 445 to 502 in 14 runs.
Taking 64 MiB more off the budget before the names' quarter gave 420 to 455 in eight, at a load of 220. The case is unchanged. By default the heap's limit falls by 3%, and the names' to 432 MiB, or about 870,000.

**Tried afterwards.** With the lower limits and a budget of 512 MiB, a fork took 38,000 long names, and the node peaked at 424 MiB. A fork that had been filled to the earlier limit, and so was now about a third past it, could be read and forked, and an object deleted. It refused a new object, an append and a local mount. Its merge was refused too, by the limit on one merge's names.
