# A row with no key was reported gone, though the target had not changed it

**Seen.** Once, by the checker of promises: "the target no longer has this row".

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Not found.

**Tried.** `TestRandomLedgers` writes such a table in up to six branches, merges in every direction and discards, against a model that sums the writes received. 25 seeds of 60 steps showed no such conflict. It has no reverts, row hosts or faults, which that run had.
Two false reports of that kind were mended, [after a new column](keyless-delete-cannot-land-after-main-adds-a-column.md) and [after a refresh](refresh-brings-keyless-rows-without-a-new-columns-default.md), but that run's table never changes its columns.
[Others](keyless-delete-cannot-land-in-a-trial-on-a-row-host.md) also need a new column.

**Cost.** The merge is refused, and nothing is lost.

**Tried afterwards.** About 100 random histories of 45 steps with reverts, on two row hosts and with no faults, did not show it.
