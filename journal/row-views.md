# How a branch reads rows

## The problem

A rollout makes 1,000 row reads, so PostgreSQL's CPU for each one weighs on its cost. A branch's table is three physical ones: main's live rows, main's history, and all branches'
versions. No one query over them suits every statement.

## Method

`go test ./internal/rows/sql/rewrite -run - -bench Statements` reports the backend's CPU time for each prepared statement, from `/proc/PID/schedstat`. The data is 200,000 orders with three items
each. A chain of 30 branches wrote 100 rows each, the hottest order included. 20,000 siblings each hold that order and 20 more. Since the forks, main has rewritten a tenth of its orders and the
hottest one 100 times.

The machine (32 EPYC cores) had a load of 30 to 200 from other work. The first version timed each side in turn, and one statement varied twofold between runs. Now the sides take turns of 20
statements. That steadies the ratios, but leaves caches cold: an empty `SELECT` costs 60 µs, against 20 µs in a tight loop.

## What was tried

**One view for every statement** (a24431d). It is a flat `UNION ALL` of the three tables with the visibility test outside, and reads the lineage from a setting. It remains the general form.
It cost 4 times main by key, and **10 ms for the first 20 rows of a range**, against 0.06 ms. Changing the history probe so that it cannot be hashed later brought that to 0.75 ms. Left to choose, the
planner hashed every row that main had changed since the fork.

**Forms chosen by shape** (2f9db41). A profile of the read by key was flat: catalog lookups, expression compilation, locks. A short statement costs what it takes to set up its scans, whether
they run or not. So each form has as few as it can, and the lineage comes as parameters, which saves the statement that binds the token.

| Form | For | Idea |
|---|---|---|
| point | A whole key, in joins too | Versions, history, live, `LIMIT 1`. The rare history probe is a function, which has no set-up cost. |
| few | An indexed equality or list; `LIMIT`; short `UPDATE` and `DELETE` | One probe of the versions, shared by all three arms |
| first | `ORDER BY … LIMIT` on one table | Main's first *n* visible rows bound the key range searched in the other two tables. |
| whole | One table, with no condition that an index could serve | Each layer is anti-joined with the keys that hide it. See below. |
| many | The rest | The planner chooses between probing the versions and hashing them. |

**Shortcuts** (bd89e4c). Each layer costs an index descent in every probe. Without shortcuts, depth 30 cost 1.9 times depth 1 by key, 4.6 times by index and 6.2 times for a range. A shortcut is a flat
copy of all that a branch's *parent* inherits, so the parent's children share it and read three layers. A copy for the branch's own cut would give two, but siblings forked one at a time would each need
their own. It is built once the layers read without it are as many as its rows. It is dropped with its cut, when all its readers are fenced, so reads need no further check. It is not dropped when idle.

Three layers against one left depth 30 at 1.13 to 1.15 times depth 1 by index and by range. So a cut that goes on being read now gets a second shortcut, of its own, by the same rule. That leaves two layers.
It was measured only on a busy machine, where the ratios were 0.94 by a unique index, 1.13 by another index and 1.12 for a range, with about 0.1 of noise. So it is not shown to help.

**Literals become parameters.** A join with its key written into the text took 5.4 ms through the door against 0.8 ms on main, being parsed twice and planned over a dozen tables each time. Literals
that are compared with a column or assigned to one are now lifted out, and the plan is shared. Columns in a partial index's condition keep theirs, since a generic plan could not use that index.

## Results

Server CPU in µs at 2215fb4, PostgreSQL 18 / 15.

| Statement | Plain | Main | Depth 1 | Depth 2 | Depth 30 | General view, depth 2 |
|---|---|---|---|---|---|---|
| Key | 90 / 87 | 80 / 86 | 188 / 186 | 190 / 195 | 187 / 188 | 362 / 401 |
| Hottest key | 73 / 80 | 71 / 87 | 149 / 172 | 153 / 167 | 161 / 158 | 470 / 565 |
| Unique index | 91 / 109 | 89 / 101 | 204 / 233 | 204 / 239 | 225 / 257 | 364 / 421 |
| Index, 5 rows | 108 / 120 | 115 / 118 | 288 / 282 | 284 / 286 | 308 / 318 | 435 / 481 |
| Join of four tables | 158 / 147 | 146 / 161 | 415 / 439 | 430 / 421 | 435 / 462 | 977 / 1,035 |
| Range, 20 rows | 119 / 122 | 135 / 120 | 365 / 376 | 425 / 426 | 453 / 486 | 754 / 798 |
| Range on text | 120 / 113 | 112 / 115 | 284 / 287 | 345 / 353 | 1,157 / 1,237 | 514 / 580 |
| Join with `LIMIT` | 313 / 320 | 333 / 314 | 663 / 686 | 761 / 836 | 2,779 / 2,915 | 1,317 / 1,341 |
| Scan (ms) | 38 / 45 | 39 / 44 | 95 / 115 | 118 / 129 | 129 / 139 | 100 / 125 |

Depth, siblings and a hot key cost little. **A branch costs 2 to 3.5 times main's CPU, which misses the targets of 1.25 and 2.** What is left is the setting up of five scans in place of one.
The range on text and the join with `LIMIT` had no bound like *first*'s, so they sorted every version of the lineage in their range. Text has since got one, with a second arm for when main runs out
of rows: 308 µs at depth 1 and 358 at depth 30. The join still grows with what the lineage has written.

## The gate

Each read checks the fence and the branch's schema generation in its own snapshot. For a read by key, in one run:

| Gate | µs |
|---|---|
| A PL/pgSQL function | 146 |
| Two inline scans (first chosen) | 121 |
| One scan, were both facts in one table | 109 |
| None | 101 |

One table would save a tenth here and a twentieth on other reads, for a copy of the fences kept up by triggers. It was not built. A counter in a sequence measured as free, but is not
transactional: a reader could note the new value before the fence commits.

That objection holds only if the reader learns the value from the database. A discard is committed to the manifest before it is fenced, so the counter can be the manifest's own count of discards (eed11c4). A fence raises
`tine.last_fence` to the count that its writer knows, before it commits. A door passes the count at which it last saw the branch live. If the sequence, read after the snapshot, is no greater, then no fence of this branch exists.
`tine.last_altered`, the greatest branch that has changed its schema, does the same for the generation. In doubt the tables are read as before, so a stale or paused node is only slower.

With one statement to a turn, which leaves the caches as cold as a rollout does, at a load of 45:

| Read by key | µs |
|---|---|
| Two inline scans | 276 |
| A PL/pgSQL function | 324 |
| One b-tree probe | 242 |
| One sequence (chosen, with a second beside it) | 237 |
| No gate | 221 |
| No gate, and ancestors flattened so that no snapshot is tested | 212 |
| No gate, and the form hidden in an inlined SQL function | 206 |
| Main's row alone, with the lineage's parameters | 149 |
| Plain | 127 |
| `SELECT $1` | 94 |

The function saves PostgreSQL a walk of the query tree on each run. It was not built, because its argument types would change how a client's parameters are resolved.

## Whole scans

A scan cost 9.8 times main's: three times the work, in one process against main's three. The test of `xmin` and the correlated probes both rule out parallel workers. A hashed `NOT IN` would allow them, but never spills to
disk, and an old fork has to hash all that main has changed. Anti joins do spill. They keep a join from reaching the layers' indexes, so they serve only a query of one table that no index could help (d921cb2).

| | Main | Fork | Ratio |
|---|---|---|---|
| `tine bench reads`, a million rows, PostgreSQL 18, six busy cores | 46 ms | 92–95 ms | 2.0–2.1 |

With sequential scans off, the planner first read main by its primary key for a merge join, and PostgreSQL 15 chose no parallel plan. The form now hides the key's order, and the door turns such scans on while it binds.

## A row that one branch keeps writing

Updating the key that every sibling wrote cost 2.6 times a cold key. The siblings were not the cause. The benchmark writes that key again and again, and each update read all of the branch's own closed versions of it.
A write by key now finds the nearest version first, and fetches only that. The ratio is 0.9, with 1,000 siblings.

## Not solved: a join with `LIMIT`

At depth 30 it costs 2,330 µs against 720 at depth 1, because the lineage's versions in the range are sorted. Giving each of the three nearest layers an arm of its own should have let a merge read them in order. But the
planner does not treat a condition that it has pushed into an arm as fixing the index's first column, so it sorted each arm, and the time did not change. It was never committed.

## Plans

The branch role forces generic plans. PostgreSQL guesses ten elements for an array parameter, so it would find a custom plan cheaper and plan every time. The role also turns off sequential scans, and
reclaim analyzes side tables that have grown fourfold, because a plan made while they were empty is kept. These were reasoned out and not measured. A generic plan of
`WHERE $1 IS NULL OR id = $1` can use no index, so the door keeps a plan for each choice of such parameters, with the comparison added where it is implied.
