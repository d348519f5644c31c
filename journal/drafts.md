# Writes that the door works out

## The problem

With reads [composed](composed-answers.md), writes were what PostgreSQL did for a rollout. A standard rollout's 150 took branches' backends 55 ms, even in [shared commits](shared-commits.md).
A fair rollout's are in about 115 blocks, each with a backend, three trips or more and a flush of its own, and took about 200 ms.
The profile had no peak: a write by key is a plan of a dozen nodes, five advisory locks and, for an insertion, two PL/pgSQL functions, all run on cold caches.
[The last account](what-rows-cost.md) ended with "a second engine for writes", and did not build it.

## Options

| | |
|---|---|
| One statement for a load's writes of the same text | Not built. A load has two to four of each text, and blocks share no load. |
| The door gives PostgreSQL the old row, to spare the read | Not built. About 11 ms by estimate, and nothing for blocks. |
| The door answers a block's writes, and at `COMMIT` sends the statements themselves in a shared commit | Not built. PostgreSQL would stay the judge, but a fair rollout would only come down to a standard one's 55 ms. |
| **The door works out the rows, and PostgreSQL only stores them** | Built |

## What keeps a second engine small

- **It makes no error.** Whatever might fail is declined, and PostgreSQL then says why. So the door needs only to be sure of success.
- **It takes a statement only once PostgreSQL has run it,** under the same settings, and only if that has a [direct form](direct-writes.md). That settles rights, triggers, referrers and types.
- **It computes nothing.** `SET n = n + 1` is not drafted. Values are read in their plainest spellings, and never rounded.
- **Its way out is the ordinary way.** A draft keeps its statements, and can always be *replayed* on a backend. The answers must then be what the client was told.

## Locks

A draft has none, so the hard part is a second writer.

| Way | Against it |
|---|---|
| Check the written rows at the commit | `UPDATE` as a mutex, then a read and a write of another row, loses an update without touching a written row. |
| A fence in the database, raised by the second door's claim | A new record for merges, row hosts and restores to keep right |
| Trust the lease when the commit is sent | A door can be paused between the check and the send. |
| **Lock the branch in PostgreSQL, then check the lease, then commit** | A second trip for each load, about 50 µs on each side |

Whoever else writes must first end the door's claim. If the claim still stands once the lock is held, nobody has, and anybody later waits for the lock. A replay is checked in the same way.

That is safe, but would fail every draft that met a second writer. So writers ask first. In the same door `BeginWrite` waits for the draft, and another door asks before it claims, while the first can still prove that it is alone.
The first design asked *after* the claim, and then nothing could tell a replay whether the asker had waited. A merge does not ask. So a draft is replayed after 100 ms, unless the pool is full, when it would only wait for a backend.

## Keys and the clock

A key cannot wait for the commit. The door draws 4, 8, 16 and then 32 ahead for a branch, and forgets them once the branch may draw in another way. One block for all of a door's branches would
save three queries a rollout, but could give a new fork a key below main's latest.

`BEGIN` is answered as if the transaction had [parked](resting-sessions.md) at once. Its time is the server's, less what has passed by the door's monotonic clock, so the two clocks need not agree.
A literal `'now'` then fails with `40001`, once for a session. To make that rare, a door begins a block only on a busy node, and only if the session's last block was all of the simple kind.

## Results

Figures are ms of CPU for a rollout, on PostgreSQL 18. **The aim for a standard rollout's rows was 105, from 183, and was missed: they take about 145.** All of the gain is PostgreSQL's.

The main number at 100,000 an hour, on 32 cores, before and after the changes on this page and no others. The builds took turns. The machine had neighbours, who took least from the last pair.

| | Before | After |
|---|---|---|
| Rollouts an hour for each core | 6,298; 6,433; 7,226 | 7,466; 6,997; 7,708 |
| PostgreSQL | 120; 128; 110 | 76; 81; 73 |
| Nodes | 264; 256; 232 | 240; 255; 235 |
| Ready, p99 | 194; 180; 122 | 147; **259, a miss**; 153 |

`tine bench` with files and objects left out, on one node. Both builds ran side by side on four cores, once, at a load of 65, so only a row's figures compare.

| | Standard, before | After | Fair, before | After |
|---|---|---|---|---|
| Branches' backends | 107 | 7 | 487 | 67 |
| Fetches, and stores of drafts | 17 | 40 | 137 | 231 |
| Main's writers | 58 | 52 | 128 | 129 |
| Node | 135 | 125 | 346 | 322 |
| Relay | | | 134 | 134 |
| All, with upkeep | **340** | **247** | **1,283** | **934** |
| A write, p50, ms | 28 | 20 | 24 | 14 |
| A commit, p50, ms | | | 17 | 27 |

The fair rollout's rows fell to 0.73. They had stood at about 0.75 of 0.6.1's, which makes 0.55 by multiplying. They were not run against 0.6.1 itself. Its commits now wait for the beat.

| Change | By itself |
|---|---|
| Drafts | Standard: branches' backends and fetches 67 → 37, in runs one after the other. Fair: 353 → 266. |
| The reads below | Fair: 83 → 0 reads and 22 → 4.5 replays on a backend, for 50 more fetches |
| A prepared read keeps the plan by which it was composed | 3.6 of the node's 67, by its profile, and one query for advice |
| A client of main may prove a commit plain although it has kept its backend | Between 6 and 16 lookouts of 26 commits before, at 0.16 ms each. They were not counted again. |

## What else it took

A read that goes to PostgreSQL replays its transaction. At first 83 of a fair rollout's did, and 22 of its blocks were replayed.

| Cause | Reads | Change |
|---|---|---|
| A join of four cold tables needs up to three fetches, and so was in debt | 44 | An answer pays for a fetch for each of its tables. A read in a draft is always tried. |
| `ORDER BY` a text | 39 | The door asks PostgreSQL for the order of the values, and remembers it if they are few. That serves every collation. |
| A cut that the log [has forgotten](old-cuts-at-the-door.md) | None in so short a run | A draft fetches the rows at its own cut, for one statement. Its gain was not measured. |

Now every read is composed, and 4.5 blocks are replayed, about as many as are held open while the model thinks.

## Wrong guesses

- A write that is not to wait for the beat takes the held ones along. That charges them for a wait that they do not make, so it seemed to drive them out of credit. With two queues, side by side, the stores cost 28.8 ms against 26.6, and a write's median was 13.8 ms against 11.3. One queue stayed.
- The stores were to cost 14 ms, at nine loads a rollout. There are about 25, since a rollout's first writes do not wait.

## What stands in the way

| Of a standard rollout's rows, from profiles on one node | ms | Floor | What is between |
|---|---|---|---|
| The node's kernel time, for 1,200 trips | 27 | About 22 | One `read` and one `write` each. The `write` runs the receiver's TCP, and wakes it. |
| The node's own code | 36 | About 15 | Composing is 11 and drafting 8. It waits for memory, and no function has over 1.2. |
| Stores | 19 | About 8 | 25 loads where the beat has 9 |
| Fetches | 7 | 1 | Half refills the tables after a pause |
| Main's 18 transactions | 20 | About 13 | The history's trigger is a third. Its search for the key's last row is a quarter of that. |
| Upkeep; branches' backends | 10; 4 | | Upkeep goes mostly by the clock. A rollout's first read, and one insertion over a deletion, still take a backend. |

A load costs about 450 µs before its first row: a flush, two wake-ups and the locks. A row costs about 60, of which 20 bind and end its statement. Arrays for each table would save at most 2.5 ms.

Not drafted: expressions, defaults such as `now()`, enums, arrays, JSON values, `integer` keys from sequences, upserts, rows over 1 kB, and a key that the branch has deleted. The first three would matter most to real applications.

## How it is tested

`TestDrafts` sends random transactions to two forks and their plain twins, with values at the edges of their types, as literals and as parameters in text and binary. It compares every answer, and then what a child fork finds stored.
Its other parts are a second session, a second door, a merge, a reset and a paused door. With the bug `unconfirmed-drafts` planted, the merge and the paused door fail.

The history checker's `throng` ran three times, for about two minutes each and twice with row hosts, with every shortcut forced. It counted only 80 to 139 drafted writes in a run, so drafts have met few faults.
It found [one bug](bugs/forks-on-a-row-host-drew-the-same-keys.md), in the direct form.

An independent test (a model's) then tried them, with every shortcut forced. It lost no acknowledged write, and found no wrong row.

| It tried | Found |
|---|---|
| 57,000 transactions that lock a row and count, beside cancels, forks, merges, rebases and moves. Nodes were killed, paused or stopped 27 times, the primary killed 6 times, and a row host 3. | [A wrong error](bugs/a-draft-that-was-passed-over-broke-a-constraint-at-its-commit.md) |
| Random pipelines of the protocol's messages, compared with PostgreSQL | [A block that ended early](bugs/a-skipped-commit-ended-a-drafted-block.md) |
| 81 other statements in an open draft, and 22 statements under each of 58 changes of schema, on main before and after the fork, or in a parent | Only refusals that a branch has anyway |
