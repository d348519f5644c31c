# Answering reads at the door

## The problem

A standard rollout makes 1,000 row reads, which took about half of PostgreSQL's CPU. The profile was flat: waking a backend, locking the relations of a cached plan,
and starting an executor. [Convoys](convoys.md) share the first of those, but only on a busy machine. A read that never reaches PostgreSQL saves all three.

Forks are good at this. What one inherits never changes, siblings inherit the same, and two cuts of main a second apart differ in a few hundred rows.

Most simple reads are now [composed from rows](composed-answers.md) instead, which rests on the same marks.

## Who may be given an answer

By arithmetic on the benchmark's Zipf keys, 16 siblings share 45% of their reads by key. But they are dealt over three nodes, which leaves 36%, less what each has written.
Sharing between all cuts passes 60% once a node has seen a few hundred rollouts. So an answer is offered to every branch, and the question is when it is still true.

An answer records spans of values, in key and index columns, outside which no row could have mattered. A written row leaves marks: its values in those columns,
before and after. One test, of marks against spans, then serves for the branch's own writes, for its ancestors', and for main's between two cuts.

- Marks must hold the old values too. With only new values and the keys of an answer's rows, a branch that had changed an address from `a` to `b` would
  offer its empty answer for `a` to everyone.
- A join's later tables are bounded by values that the client may not have asked for, and a `LIMIT` by its last row. Both come back as hidden results.
- Main's changes need no feed. Each new cut is compared with the last one that the node met, by one query of the history for each table.

## How the door hears of a branch's writes

| Option | Why not, or why |
|---|---|
| Read keys from the statement's parameters | Misses generated keys and every cast on assignment. |
| Query the versions after each write | Exact, but 150 more statements for a rollout. |
| Have the writers' triggers gather keys in a setting | Ties the cache to every form of write, and a branch's code runs beside that setting. |
| **Hidden `RETURNING` columns, and a query when in doubt** | PostgreSQL says what it stored, at no further message. Any other statement that writes or runs the user's code makes the door forget, and read the versions again. |

Only the last was built. "Writes" alone was not a safe test: a `STABLE` function can call one that writes, and the model test has such a case.

## How it knows that nobody else writes

An exclusive lease would make a second node wait, and need a recall and a handover. Instead the branch's shard records its row writer, which only moves from none, to one door,
to several. A merge into the branch counts as several. That is one log entry for a branch, and blocks nobody. Doors rely on it under the half-second promise that
[file reads](index-views.md) have, so discards, pauses and new leaders needed nothing new. The price is that a branch which two nodes have written is never answered at a door again.

## A cheaper miss

The same test says whether a read came near anything that branches have written. If it probably will not, the door first runs a form without the versions, the table locks and
the check for a discard, and tests the answer afterwards. Backend CPU in µs, one client, 1,000 distinct keys, on a machine with a load near 90:

| | Plain, on main | Full form | Main only |
|---|---|---|---|
| By key | 25 | 71 | 61 |
| By index | 36 | 130 | 53 |
| Join of four tables | 53 | 244 | 150 |
| Range of 20 | 32 | 147 | 109 |

A plain statement with a check of `xmin` was not built. It cannot see a row that main has deleted, so it is exact only for a single row that is found by its key.

## Results

Two clusters side by side, with and without the change, on 32 cores with a load of 60 to 100 from other work. `tine bench --rows 1000000 --files 2000 --objects 2000 --rate 40000
--burst 32 --live 4096 --think 500ms`, no mounts, one run each. CPU in ms for a rollout, without and with:

| Design | Rollouts | Reads answered at the door | PostgreSQL | Nodes | Row by key, p50 ms |
|---|---|---|---|---|---|
| Answers in a general-purpose cache, second run | 192 | 41% in the first | 697, 596 | 479, 510 | 4.4, 2.5 |
| Answers in plain maps of two generations | 192 | not counted | 645, 590 | 431, 460 | 5.9, 3.9 |
| And misses that read only main | 320 | 45% | 672, 521 | 436, 445 | 7.3, 3.8 |
| The same at 9806472, switched off and on, with a load over 200 | 320 | 45% | 707, 545 | 426, 444 | 17, 11 |

In the third run the forks' backends, writes included, went from 548 to 399 ms. In the fourth, the cluster without it had served an earlier run, and the one with it was built with fault points.

## Wrong guesses

- A hit was to halve the door's cost of a read, and the door got dearer: 85 to 106 ms for a rollout, in the third run. On so busy a machine the reads that were saved
  had been riding in convoys, cheaply, and every look at a mark or an entry waits for memory.
- The first version kept answers in the library that the node's other caches use. Keeping one took 16 ms for a rollout, and 8 with plain maps.
- SCRAM's 4,096 iterations were suspected. Authentication is 1.4 ms of a rollout, and was left alone.
- Answers were dropped after a minute, in case the server's configuration was reloaded. A check of `pg_conf_load_time()` every 100 ms was written to shorten that, and its test
  could not make a fork print differently: a fork keeps the settings of its cut, and they are part of the question. Both the check and the minute were removed.
- The record of the writer was once given a field number that another change had just taken. The codec dropped both fields in silence, and every door thought itself alone.
  The model test and the history checker each caught it within seconds, and `test/layout` now looks for such pairs.

## How it is tested

`TestKeptAnswersMatchPostgreSQL` runs seeded writes, forks, merges and discards through two nodes, and compares each answer with the same query in a form that is never kept.
Seven rules were then switched off, one at a time. It caught five: main's changes, ancestors' marks, old values of a column that is set, triggers and defaults, and stable functions.
It missed a `LIMIT` that is not reached, and cascades. `TestKeptAnswerEndsWithADistantWrite` has a case for each of those.
