# Witnessing every write

## The problem

If all the nodes are put back together, only something outside them can tell that from a power cut, and only if it [heard of the write before its client did](limits-of-the-stores.md#all-the-nodes-are-put-back-together).
The [notes in the background](lost-disks.md#the-database-as-a-witness) missed the last 60 ms, and all that was written while the database was silent. The nodes then served an old object, and said nothing.
The write itself cannot be had back, since every copy is gone. What can be mended is the silence.

## What is noted

| Option | Outcome |
|---|---|
| The acknowledging node's count of disk writes | Tried earlier. That node refused, and the other two made a quorum. |
| The counts that it has heard from its peers | Not built. A follower that forwards a command has not heard from the majority that stored it. |
| A counter in shared memory, outside the directory | Not built. It costs nothing and would pass the case, but a machine's snapshot takes it back too. |
| **The group's last applied index and term** | Chosen. Any node that applies the command knows them. |

A starting node reads these as **floors**, and a copy below its floor asks for no votes. Raft elects only a copy that has every committed entry, so a sound cluster loses no election by that, and a copy that is only behind catches up.
Such a copy cannot pass a pre-vote either, unless a majority lacks the entry too. So one that has passed has proof: its node says so, and leaves every group.

A wrong guess: a node that found the database silent could rely on any peer that had been admitted. With floors, an admitted peer may itself have been put back. It now passes its floors on.

## Who hears it

| Option | Outcome |
|---|---|
| The database, for as long as it takes | Files would stop with it. And admitting a promoted standby takes a commit in a shard, which would wait for that standby. |
| The database, for a bounded time | An outage is just when the window is longest. |
| The tree alone | A request to a store for each commit, which young blobs exist to avoid. |
| **The database, and the tree while that is deaf** | Chosen. After half a second or an error, notes go to the tree as marks, until the database answers in time again. |

A starting node moves the marks to the database and removes them, so `DELETE FROM tine.disks` still accepts a loss.
While a transaction keeps a row's old versions, each update walks them all. So a number goes to one of 256 rows, by its low bits.

The first version wanted one witness to have heard all of a write's numbers. The database had the term and the tree the index, and the put never returned.

## Cost

One run of `tine bench` with 160 rollouts on three cores, with a first version: 279 ms of CPU for each rollout, against 265, and a median of 28 ms for a file's write, against 24.
Later runs, on a machine that was overloaded, could not tell the two apart: 375 ms, against 347 to 418 in three runs without.

When the database falls silent, each node's writes wait half a second once, and then for a put to the tree. A node that starts while the tree is silent waits up to 10 s before it votes, unless all the others answer and one is running.

**Each note takes one of main's transaction ids**, and its log record passes each row host's decoder. That run took 29,453 ids, against 18,082 to 19,411: 68 more for a rollout, or 310 a second. Rollouts that share no note take about 150 more.
At 55 rollouts a second that would be 3,700 to 8,000 a second, and so the default `autovacuum_freeze_max_age` of 200 million every 7 to 15 hours. None of this was run on several machines.

| To take fewer | Not built, because |
|---|---|
| A pace of one note a beat | A lone writer would make 60 writes a second. |
| Several notes in one transaction | None is heard before that commits. |
| `setval` of an unlogged sequence, which takes no id | A crash or failover of the database forgets all of them, and each number needs a sequence. It is the next thing to try. |

## Left

Each needs all the nodes to be put back, and something else besides.

- Both witnesses are deaf. Writes go on after two seconds, for the reason in the table's first row.
- The database forgets the note, which is not synced: it crashes within 0.6 s, fails over, or is restored.
- The note is in the tree, and that is silent for 10 s as the nodes start.
- The write was answered by a node that was still starting, or to a retry that found it applied.

The fix also brought a stall, which an independent test (a model's) found. A copy that is only behind passes a pre-vote if the one other copy that is up was put back. It then leaves its groups too, until it is restarted:
`test/bugs/core/C-one-old-disk-makes-a-sound-node-leave-its-groups-for-good`. Before the fix those two lost the write, so it is kept. The node should seek admission again.

That test also saw that a database which is slow, but answers within half a second, sets every write's latency. With stutters of 350 ms, puts fell from 506 to 125 in 8 s.

## Tests

`test/bugs/core/A-three-nodes-put-back-before-the-database-has-heard-lose-an-object-and-say-nothing`, `internal/consensus/floor_test.go`, and `internal/consensus/testimony`.
