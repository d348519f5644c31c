# One-row writes: no triggers, and shared commits

## The problem

A rollout's 150 row writes each took a backend, a transaction and a flush. A third of them still went through triggers. `pg_stat_statements`, over 96 rollouts at 20,000 an hour and a load of 70, gave these times in the executor:

| | For a rollout | Each, µs |
|---|---|---|
| Update by key, already [direct](direct-writes.md) | 104 | 240 |
| Insert with a generated key and a foreign key | 25 | 1,500 |
| Update of a unique column | 15 | 840 |
| Delete | 6 | 660 |

A profile had no peak. Its top entries were hash lookups that wait for memory, as for [reads](convoys.md).

## Constraints without triggers

A direct write takes its snapshot before its locks, so it could not check a constraint between rows.

| Design | |
|---|---|
| Lock the whole branch in an earlier statement, and check inline | Not built. A branch's connections would take turns for the length of a flush, so updates would need both forms. |
| Check in the view's `CHECK OPTION` | Not built. That cannot see the statement's parameters, which hold the lineage. |
| **Store the row, then lock and check in a hidden result of `RETURNING`** | Built. The row has its types by then, and a volatile function has a fresh snapshot. |

Inserts had been left out because a second attempt would draw a second key. Now the server tells the door of the key as it draws it, and the door hands it to the next attempt.

The first version drew without the branch's context, to save setting it. A fork that had to leave main's sequence then failed after its draw and drew again, and a row host could not check its block of keys
against the branch's cut. The draw now takes the signed token, and holds it only for the call.

A delete from a table that others refer to keeps its triggers. The quick test, that no layer has a child, would fail whenever the branch has just deleted the children. An insert over the branch's own tombstone fails
the direct form and takes the general one, about once in five rollouts.

## Sharing a commit

This was turned down before, because one failure would undo the others and each would hold its locks for the slowest. Direct writes answer both: they wait for nothing, and a failed one has said nothing.

| Design | |
|---|---|
| The first writer's session leads, as in a convoy of reads | Not built. Its client's hang-up, or its branch's discard, would end the backend and leave the others' commits unknown. |
| A savepoint round each write | Not built. Every write would pay two statements for the one in several hundred that fails. |
| Gather only while the last commit is flushing | Not built. That is two or three writes at the benchmark's rates. |
| **A carrier that belongs to no session, on the beat** | Built. After a failure it sends the rest again, with the keys that they drew. |

The [beat](sharing-writes.md) already decides who may wait: nobody on a calm node, no branch in its first quarter of a second, and none for more than a small share of its time. A write in a load may run for 50 ms and wait for a
lock for 5. A branch whose write fails stays out for a second. Sessions keep their own sockets: the carrier only collects the server's messages, so an interrupted session can leave at once.

## Results

PostgreSQL 18 on 32 cores that other work kept busy. Old and new ran side by side, once, with a beat of 8 ms. Only figures in one row compare.

100 forks wrote through one door, about 460 statements a second in all, at a load of 80. This is the backends' CPU for each, commit included, in µs:

| | Before | After |
|---|---|---|
| Update by key | 897 | 371 |
| Update of a unique column | 1,429 | 474 |
| Insert with a generated key and a foreign key | 1,941 | 772 |
| Delete | 1,330 | 372 |

The first row is the shared commit alone. At a rollout's mix that is 171 ms before and 68 after.

`tine bench --rows 200000 --files 3000 --objects 3000 --rate 50000 --burst 32 --think 500ms --rollouts 128`, at a load of 230:

| For a rollout | Before | After |
|---|---|---|
| Branches' backends, reads included, ms | 510 | 430 |
| Backends of the branch role | 54 | 44 |
| Row update, p50, ms | 19 | 28 |

The price is the wait for the beat. At that load 44 loads were stopped by the 50 ms limit, with nothing wrong but a starved processor.

## The first write's claim

A branch's first write waits for a Raft commit, which [names its door as the sole writer](kept-answers.md).

| Design | |
|---|---|
| The fork names the writer | Not built. The fork is in the manifest and the record in a shard, and a door's name changes when it restarts. |
| The shard's leader keeps claims in memory, and commits them on the beat | Not built. A new leader would have to take every earlier branch without a record as having several writers. |
| The leader's own door claims at login, in the background | Built and dropped, uncommitted. Against a build of an hour before, the first write's median went from 4.9 ms to 3.4, but login, read and write together only from 14.5 to 14.2. Forks that never write would pay for it. |

## Main's history

Main's writers cost the same each second whatever the rollouts do, and with the rest cheaper they are the largest part. The trigger was 44% of a four-row transaction: 31 points in its `INSERT`, 6 in PL/pgSQL's expressions, and 2 in the
function's `SET` clauses, which had been suspected. The usual write now reaches one expression and one search of the history, where it reached eleven and set up two.

| `pgbench -R 120`, four updates to a transaction, µs of CPU | No trigger | Before | After |
|---|---|---|---|
| Three runs, at a load of about 55 | 777, 776, 655 | 1,392, 1,404, 1,376 | 1,296, 1,268, 1,261 |

"Before" is already without the subtransaction and the three calls of sequences that [`lastval`](sequences-at-a-cut.md) used to need.

A bulk load still writes its history. Skipping it means that no cut may be taken until the load commits, and cuts wait for no transaction. Copying the few rows that stay and truncating the rest was not built either: a reader
with an older snapshot would not see the copies.
