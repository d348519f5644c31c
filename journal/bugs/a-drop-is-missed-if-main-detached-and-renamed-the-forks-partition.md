# A drop was missed if main had detached and renamed the fork's partition

**Showed.** A fork made a partition and landed. Main detached and renamed it, and the fork dropped it. The next merge landed with no change and no conflict. So it did if main only renamed it.

**Found by.** Whoever fixed [the same for an attached table](a-drop-is-missed-once-an-attached-tables-description-is-reclaimed.md), by reading.

**Cause.** The partition has another OID on main, and nothing records which. Under a new name it looked as if both sides had dropped it.

**Fix.** `lookalike` in `land/losses.go` looks for what it may have become: a partition that the source does not know with the same bounds, or such a table with over half of its columns' names. That is a conflict, and theirs keeps it.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** If both sides did drop such a partition, and main has made a table like it, there is a needless conflict. Taking theirs settles it.

**Not covered.** Main has also renamed or dropped half of the columns, or attached it again with other bounds. Main then keeps the table with no conflict, as before.

**Tried afterwards.** On a row host, the drop of a partition that main had renamed was a conflict. A plain drop beside a new table of the same columns landed, and both sides' drop of one of main's partitions gave no conflict. A second tester ran some twenty-five orders of landing, renaming, detaching, refreshing and reverting. [Three things broke](theirs-kept-a-partition-but-deleted-its-rows.md): a needless conflict in a merge into a branch, theirs deleting a kept partition's rows, and a missed drop of main's own renamed partition.

**Open case.** `test/bugs/merges/B-a-drop-is-missed-if-main-renamed-the-forks-partition-and-changed-its-shape`.
