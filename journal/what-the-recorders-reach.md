# What the recorders reach

## The problem

0.7.0 added paths that a client cannot see, and that are taken only under conditions: a busy node, a large table, a tree of a thousand files.
A run that never takes one passes all the same. A reader who wrote none of them (a model) counted which the promise check takes.

## How they were counted

The nodes' metrics have few of these paths. So the program was built with `go build -cover -covermode=atomic`, and wrote its counters every five seconds, since nearly every process ends by a kill.

*Before* is 72 s of nine kinds of the earlier work, with two restarts. It ran on four starved cores, so its counts are low. *After* is 130 s of only the three new kinds, with seven faults.

| Path | Before | After | |
|---|---|---|---|
| A tail is settled for a cut | 271 | 29 | Reached |
| A cut is shared | 38 | 136 | Reached |
| Reclaim plans around a narrow cut | 59 | 32 | Reached, but the webs reverted only seven merges on main in eight minutes |
| Real databases: sealed; dumped under sessions; shipped | 15; 1; 15 | | Reached |
| An heir reads a mount's journal | 66 kills | | Reached, mostly in local mounts |
| Main's plan is asked for | 54 | 120 | Reached, but for a drained queue's start: 0, and now 47 |
| An added index is built at once | 19 | 8 | Reached, but no client read through one |
| A session is handed over | 5 | 7 | Reached, but no check knew that it must not end |
| A write is drafted | **0** | 8,640 | 2,301 drafts were stored, and 509 replayed |
| A mount is warm | **0** | 48 of 49 | |
| A commit is witnessed | **0** | 4,182 | |
| A lodger's branches move | 0 | 0 | Only with `--shared-machines` |

- **Drafts** need a busy node. The earlier work drafted 768 writes in a minute once it had the cores, in `throng`. But its writes stand alone and have no second writer, so they could not show a lost lock.
- **Warm mounts** were impossible. The mount process keeps none outside the machine's first PID namespace, and the run has its own.
- **The witness** was the surprise. Its functions were called thousands of times, and each time the stand-in database answered that commits need none. Only `--managed` used it, and only for main.

`make chaos` has the same stand-in and only small trees, so it reaches neither the witness nor a warm mount. A full run of it counted no drafted write.

## What was added

| | Chosen | Against the others |
|---|---|---|
| Drafts | `tills`: a transaction whose only lock is an `UPDATE` of another row | Forcing every shortcut needs a special build, and the check is of the program that is released. |
| Handover | Relayed sessions in `tills`, and the fault `drain` | The stock clients have relayed sessions, but may fail in any fault. |
| Plans and added indexes | `plans`, whose one writer keeps its own copy | A temporary table as the twin, as `migrations` has, ends with its session in each fault. |
| Warm mounts | One client outside the PID namespace | Without that namespace a killed run leaves its servers behind. A switch in the product would test the switch. |
| Narrow cuts | `reverts`, which reverts rows after 6 to 20 s | `migrations` reverts at once, and a change of schema keeps whole tables. |
| The witness | The second row host says that its failovers may lose commits | On every server, the stand-in's own way would go unchecked. |

## Planted bugs

Each was put into a copy of the source, and met in a run of at most two minutes. Several that different checks judge shared a run.

| Path | The bug | Caught as |
|---|---|---|
| Drafts | One in fifty is stored without its third row | `state`, `lock` |
| | A writer in the same node does not wait for a draft | `lock` |
| | `unconfirmed-drafts`: it is stored though another node has claimed the branch | `lock`, in the fifth run. The first four had 19 pauses, on starved cores or with an impatient clerk. |
| Handover | It forgets a setting | `handover` |
| | No session is handed over | `handover` |
| Main's plan | A walk leaves out the ancestors' rows | `plan` |
| Added indexes | Main's history, and what has not been copied, are left out | `plan` |
| Warm mounts | A file stays though its version differs | `warm` |
| | The kernel keeps an absence | `warm` |
| Shared cuts | `stale-cut` | `instant` |
| Narrow cuts | Reclaim forgets a revertible merge, or its cut, or both | **Missed.** Probably none changes an answer here: the probes' old forks keep each key's last row of history. |
| A lodger's moves | They copy the early cut, and not the last | **Missed**, by `tills` alone in three faults. A client waits for its branch's move, so few write during one. |
| Real databases | A fork does not seal them | `move`, `answer` |
| A mount's journal | Only the first of the changed nodes is recorded | `heir`, `local` |
| | A node's file is recorded only once; a local node's base never | **Missed**, in 26 kills. It was not shown that either changes an answer. |

The tail's three bugs are those of `make chaos-planted`, and were not run again. `forget-commits` was not tried. It shows only when a standby that lacks a commit is promoted, which the stand-in never does. `test/operate` does that.

The first whole run with the new work, of twelve minutes, had 25,135 drafted writes, 1,245 replays, 298 warm mounts and 1,372 planned answers. Its two breaches came from the earlier work.
No draft in it failed for a second writer, so that `40001` is still seen only by `TestDrafts`.

## Wrong guesses

- Both bugs in warm mounts seemed to be missed. They had not been planted: a mount process does not get the variable that names them.
- A clerk that gave up after 8 s, like the other clients, was gone when most paused nodes woke. It now waits 16 s.
- With `--shared-machines`, two hosts failed over to one machine. Resuming the lodger made the other one the lodger, and its moves came after the fault had been called repaired. The cluster now looks again.

## What is still not reached

A merge or reset that overtakes a draft; a real database's session in a handover; a node's removal; a merge that is applied in steps; `EXPLAIN`; and a warm mount's process being killed.
