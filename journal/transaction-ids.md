# A row's xmin is only a hint

## The problem

Versions and cuts use 64-bit transaction ids, but a live row of main's has only its 32-bit `xmin`. Two places trusted it. Both were found by reading, and shown by moving a
server's counter with `pg_resetwal`.

| Place | Took | Wrong when |
|---|---|---|
| Reads | A row older by `age()` than the cut's horizon to be unchanged | The cut is over 2^31 transactions old: its age turns negative, and every new row seems old. At 5,000 commits a second that is five days. |
| The history trigger | A row with the transaction's own `xmin` to have its history already | The row is frozen and the counter has come round. One such row is enough, and a bulk `UPDATE` of a table that was filled a row at a time is likely to meet it. |

## Reads

| Option | Against it |
|---|---|
| Always probe the history | A function call and an index descent for every row of main's that a branch reads. |
| Refuse old cuts | A snapshot is meant to be kept. |
| Have the door say whether the cut is young | A paused node would be wrong, and safety would rest on a clock. |
| **Compare the horizon with the statement's own snapshot, in 64 bits** | Kept. It adds 1 µs to a read by key (`pgbench`, the two expressions alone). An old cut loses the hint and probes for each row. |

## The trigger

The obvious fix is to ask the history whether this transaction has recorded the key. But `AFTER` triggers fire out of order: if the user's trigger updates the row again, the second event
reaches Tine first, finds no history, and would record a row that never committed. The code for tables rewritten in the same transaction had exactly that fault.

Nothing in SQL tells a frozen row from one's own. `cmin` and `cmax` are overwritten by combo ids, and no snapshot leaves out one's own writes. So the row is recorded under a *doubt*, with its `ctid`, and
an event that turns out to have made that `ctid` takes the record back. Ordinary updates pay for one `current_setting`. A second update of a row in one transaction pays for an index probe.

At first any history of the transaction's for the key was taken as proof that the row was its own. That lost a row whose key was inserted again before the event of its removal
fired, as in a swap of deferrable keys after a rewrite. Counting insertions and removals tells how many rows were committed ones, but not which. So the `ctid` of each key's latest own row is now kept in the history.
