# Many names in one fork took a node past its memory

**Showed as:** 145,000 empty objects with long keys took a node to 603 MiB, of a budget of 512.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the index's cache never evicts the last lineage, and a branch's only limit was on the bytes that it writes.

**Fix:** a write or merge is refused if it takes a lineage's names past a limit that is drawn from the budget: 448 MiB by default, or about 900,000 names. Whatever does not add to them goes on, so a branch that is already past it can be read, rid of its own files, and merged. A rename, or an edit that splits an extent, adds to them. A [local mount](a-local-mount-past-the-limit-on-names-cannot-remove-them.md) was stuck at first.

**Test:** the script of this name in `test/bugs/guards`, and `TestALineagesNamesAreLimited`.

**Cost:** the limit. Removing one of main's files takes room too.

**What did not work:** a plain quarter of the budget, with which that node peaked at 537 MiB. It now peaks at 482 to 488. Writes that race can each pass the limit by their own size, and several full lineages that are in use at once are not counted together.

**Tried afterwards.** At the limit, a default mount could append to, replace and remove the branch's files, but not rename one or overwrite a byte in its middle. A local mount that had passed the limit refused removals too, and its branch could not be merged.
