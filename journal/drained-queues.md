# A queue that a fork drains

## The problem

A fork's delete only hides main's row, so the row stays at the front of main's index. Taking the oldest job cost 13 ms at first and 68 ms after 40,000, and the judge's first page read 167,608 buffers against 4.
No choice of plan helps: even [a walk](mains-plan-chooses.md#the-walk) must pass over each. PostgreSQL has the same cost until it vacuums, and a fork has no vacuum.

## Options

| Option | Against it |
|---|---|
| The statement remembers where it found its first row | A read would write. In a session's memory the note would outlive a rollback of the deletes, and not reach the other workers. Not built. |
| Reclaim finds each branch's dead ranges, in every index | It costs all that each branch has written, whether or not anybody walks there. Not built. |
| A bound below which main's rows are hidden | The fork's own index begins with as many tombstones, or finished jobs. A queue is also often one value's part of an index. Not built. |
| **A note of the first row that the branch saw, at a snapshot, for the values that the statement fixes** | Chosen |

A version is only ever replaced by another, so what was hidden at that snapshot stays hidden. Whatever is new is a version of the branch's own that the snapshot does not see, and the index by which [side indexes](added-indexes.md) find their gaps has those.
So the true start is the earlier of the first row from the note on, and the first of those versions. A function finds it in the statement's own snapshot, and it becomes one more condition of the walk.
The note is a row, so an old snapshot that cannot see the deletes cannot see the note either. Without one the function searches from the beginning, and is only slow.

The note goes by the query's own equalities and tests for null, and not by the index's predicate. Only the planner knows that the one implies the other, and only for the values that it was shown.

## Who pays

Most forks never need one. A node asks whether the lineage has 128 versions of the table at a walk's first run, and then every 16. It asks every 256 for a walk with a bound of its own, as the standard rollout's has.
Only then is a start looked for, and it is kept only if it spares 32 entries. It is renewed every 16 runs or each second, on one of two connections. A statement waits up to two seconds for that.

## Results

In the judge's drained fork, cells that miss a bound went from 15 to 5. First pages, ends, windows and both queues are within their bounds at 5,500 and at 55,000 deleted.

## Left

- Hidden rows that are scattered among visible ones cost three buffers each. Where the fork has deleted seven in eight of some customers' orders, three groups cost 1,080 buffers against 5.
- A column that may be null ends the bound, as does a change of direction. An enum cannot be one of the fixed values, since to read one may run the user's cast with Tine's rights.
- With a bound of its own that is also a comparison of rows, a statement may start at that one, and pass over the index's pages: 321 buffers against 6.
