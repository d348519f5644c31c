# A new column behind a long merge stops a row host

**Showed.** Main added a column while a merge into a fork was using the table on a host. New forks there could read no table until the merge ended.

**Found by.** Run 50 of [the promise check](../promise-checks.md).

**Cause.** `tine.reshape` waits for the merge's locks, in the host's turn.

**Tried, and taken out.** As [for an index](an-index-behind-a-long-merge-stopped-a-row-host.md), the turn waited 100 ms, and then left the table behind with its old layout, as a sketch. New forks read another table within 0.2 s. But:

- A new fork's statements on the changed table failed with `column r.c3 does not exist`, where they had waited. The door builds a statement's views before it knows which tables to wait for.
- That also happened behind any fork's open transaction, which is far commoner. A wait of 100 ms is too short to end one, so the errors went on.

A fix needs the door to wait before it builds, and the columns to change beside the pulls. Neither was built.

**Test.** `test/bugs/scale/C-a-new-column-behind-a-long-merge-stops-a-whole-row-host`, which is open.
