# What a rollout's rows cost

## The problem

Rows took about 240 of a standard rollout's 670 ms of CPU, and the aim was 110. A fair rollout's took about 1,000 ms, against 280 on plain PostgreSQL, and the aim was 0.6 of that.
**Both aims were missed.** Each fell to between 0.7 and 0.85 of what it was, depending on which runs are compared.

Every figure is CPU for a rollout, from `tine bench` with files and objects left out, on one node and PostgreSQL 18. They had four cores of a machine whose load was 15 to 120.
The standard runs had a million rows and 24,000 rollouts an hour, and the fair ones ten million and 6,000. The same build varied by a fifth, so the clients' CPU, whose work never changes, is given beside each.

| ms | Standard, before | After | Fair, before | After |
|---|---|---|---|---|
| Branches' backends | 60; 48 | 50; 46; 45 | 257; 254 | 196; 173; 231 |
| The door's fetches | 25; 19 | 8; 8; 9 | 144; 136 | 86; 76; 77 |
| Main's writers | 30; 25 | 23 in the first | 63; 70 | 51; 44; 51 |
| Node | 100; 78 | 65; 64; 64 | 237; 217 | 196; 179; 178 |
| Relay | | | 86; 74 | 85; 80; 70 |
| All, with upkeep | **227; 180** | **156; 151; 150** | **808; 774** | **635; 569; 631** |
| Clients | 107; 66 | 87; 72; 73 | 189; 171 | 182; 178; 161 |

## What each change gained

Most were told apart by the kind of process that they touch, and not by a run of their own. The counts repeat, and the times are one or two runs.

| Change | By itself |
|---|---|
| **One lane for fetches.** They share a warm connection and a transaction, and bypass the driver's timers. The door checks its lease in place of the fence. A range takes one fetch. | Fair: 575 → 505 fetches, and their backends 140 → 80 ms |
| **A copy that restarts may be fetched whole again.** After a pause in forks it had needed 32 times the fetches of its first attempt, as if that had been too large. | Standard, with the lane: 64 → 25 fetches, their backends 25 → 12 ms, and the node 100 → 91 |
| **`HungUp` as a raw call.** Every loan from a pool made one ordinary system call, and each woke the runtime's monitor thread for a millisecond of polling. | Standard: the node's sleeps 738 → 457. The monitor had been 8 of its 88 ms. |
| **No search of a read's translation** for the names of advisory locks | 3.8 ms of the node, by its profile |
| **Direct writes in a block need no context or fastening, and may draw.** The door describes statements there too. | Fair: branches' backends 255 → about 200 ms |
| **A key is drawn by one statement** | Standard: 15.7 → 13.2 ms of execution for the 25 inserts |
| **Main's plain transactions** prove that they are, and need no lookout or wipe | Fair: 46 → 0 wipes, and main's writers 66 → 49 ms at 45 transactions. Standard: about 2 ms. With the row above, the door's own statements went from 1,400 to 580. |
| Pages of 4 keys in a large table | **Nothing.** Fair, in turn: 485 and 526 ms with 16 keys, 489 and 561 with 4. They stay, since [forgetting](old-cuts-at-the-door.md) goes by the page, and was measured only with them. |
| A directory in each page, a filter in each layer, and calls that are used again | 1 to 2 ms of the node, which is within the noise: 75 and 65 before, 64 and 64 after. The profile had promised 7. |

## Main's plain transactions

The first design trusted the door's reading of main's code for `SET` and locks. But that reading had always had a wipe behind it, and misses a trigger that makes a temporary table, or listens.
So any function that has such a word makes the database untidy, as does a deferrable trigger, which could be replaced between the proof and the commit, and an extension's volatile C that anything calls.
An untidy database works as before. The first form of that search ran its pattern over Tine's own functions too, and stopped main's clients for 850 ms every ten seconds. It now takes 6 ms.

## Not built

| | Why |
|---|---|
| The door answers `BEGIN` | About 12 ms of a fair rollout, by estimate. But `now()` would come from another clock, and a literal `'now'` would fail. |
| No savepoint round a block's first write | A failure would begin the transaction again, and so move its clock. Asking for the time first costs about as much. |
| The door decides which live rows a cut sees | It would save a subplan in each fetch, for a second copy of the rule. It was not timed. |
| Rarer vacuums | Planning is about 4% of branches' backends, much of it each connection's first. Autovacuum comes each minute anyway, and also makes them plan again. It was not timed. |
| One statement for all of a shared commit's writes that have the same text | Starting and ending the executor is about 45% of a write, so 13 to 17 ms by estimate. But only writes outside a block share commits, and the fair rollout has none. |
| A faster PBKDF2 | A login's keys cost 1.3 ms, and a hand-written loop might halve that. Fewer iterations are refused by JDBC and `lib/pq`. |
| No second `read` before each wait | It finds nothing, and costs about 1.5 ms. Go's poller forgets an edge between two calls, so skipping it could hang. |

## What stands in the way

This is the standard rollout's 156 ms, from profiles of the runs above.

| | ms | Floor | What is between |
|---|---|---|---|
| The node's kernel time, for 1,200 round trips | 24 | About 22 | A loopback `write` runs the receiver's side of TCP, and wakes it |
| The node's own code | 41 | About 15 | It waits for memory. No function has over 2 ms. |
| 150 writes in branches | 50 | About 20, which is what main's cost without a trigger | A quarter starts the executor, a quarter is PL/pgSQL for draws and constraints, a tenth checks cached plans, and a tenth commits |
| Main's 26 transactions | 23 | About 14 | The history's trigger |
| Fetches | 8 | 1 | Half refills the tables after a pause, since nothing keeps the last cut. Most of the rest reads the branch's own rows again. |
| Upkeep and reclaim | 10 | | It goes mostly by the clock, and so shrinks on a busier cluster |

The floors are estimates. To reach 110, a write would have to stop being a statement of its own: the door would work out the row, and PostgreSQL would only store batches.
That is a second engine for writes, with its own casts and constraints. It was built later: see [drafts](drafts.md).
