# Refusing forks under overload

## The problem

[A node with too much to do](overload.md) kept working, but took every fork. At three times the load that fits, every rollout slowed down together, for as long as the offer lasted.

## The sign

Three nodes and PostgreSQL on four cores, with one reading a second at one node:

| Offered an hour | Working branches | The median branch's mean request | Goroutines waiting to run | Queued at a door or the pool |
|---|---|---|---|---|
| 7,000 | 7–15 | 0.6–7 ms | Under 1 | Almost none |
| 60,000, in its first seconds | 17–24 | 9–26 ms | Under 1 | None |
| 60,000, later | 100–150 | 5–25 ms | 7–48 | None |

So the time of a request says little: the beat and cold caches raise it, as a heavy query or a distant bucket would. The doors' queues, which were the first guess, stayed empty. The wait for a processor follows the load.
The valve adds that to the doors' queues, which should fill first when PostgreSQL has its own machine. That was not measured, and a slow disk alone fills neither.

A test on a loaded machine has long queues too. What it lacks is a crowd, so rationing needs 100 working branches a node, for five seconds. That costs an overshoot at the start, to about 450 rollouts here.

## The rule

Only the last was built.

| Way | Against it |
|---|---|
| A configured limit on live branches | Idle and busy ones differ a thousandfold, and no default is right. |
| Each node for itself | One that leads no shard has little work, and would admit everybody. |
| Shut, and open again | All who have been refused come in together. |
| **A ration, in proportion to the working branches and the room left in the queues** | It still swings, between 110 and 330 rollouts of 12 s. Callers are not served in order. |

## Figures

`tine bench --rate 90000 --burst 16 --duration 60s --live 4096`, on 20,000 rows, in this order. Other work shared the four cores, so what fitted varied from two fifths to a sixth of that.

| | The machine's load | Finished of 1,504 | An hour | Most alive | Row by key, p50 and p99 in ms | File write |
|---|---|---|---|---|---|---|
| Rationed | 162 | 1,152 | 38,312 | 454 | 0.8, 19 | 32, 116 |
| Not | 68 | 1,504 | 27,775 | 1,355 | 20, 455 | 191, 1,303 |
| Rationed | 178 | 784 | 23,248 | 444 | 2.7, 46 | 51, 313 |
| Not | 127 | 1,504 | 22,065 | 1,504 | 38, 483 | 342, 1,393 |
| Rationed | 128 | 480 | 14,209 | 400 | 6.8, 120 | 82, 467 |

A sixth run was stopped when the load passed 400. No answer was wrong. The rollouts that did not finish were groups that had been refused for 30 s. At 7,000 an hour the last two columns were 0.2, 6 and 13, 42, so what is admitted does not quite keep its waits.
A run of 20,000 an hour in bursts of 128 was meant to fit. The machine then served only 10,766, and it was rationed with no failure. So only the valve's own test shows that a burst which fits is left alone.

## With other features

| | |
|---|---|
| Snapshot, and so export and rescan; a retry of a fork that was made | Never refused; tested for a snapshot and a retry |
| Reset, rebase, merge, revert, `CREATE DATABASE`, mounts, DDL, reclaim, backup | Do not pass the valve |
| The merge queue, CSI | Their forks are refused and retried like any |
| Row hosts | Their pools' queues count |
| Upgrade, or a node's death | Nothing is stored. A node that has just started admits all for five seconds. |

## Rationing that never ended

A second reader modelled a load that fits, after an overload. The ration was only a part of the working branches, and short rollouts leave few of those for each fork.
So it stayed below the demand, somebody was always refused, and rationing went on: for rollouts of 1, 2 and 5 s whose queue would be 0.4 or 0.7 of the bearable.

While the queues are bearable, the ration is now at least what the last period used, and up to a quarter more. All those cases end (`TestRationingEndsUnderALoadThatFits`).
In a model of three times the load that fits, the most alive rose from 1,136 to 1,186 for rollouts of 10 s, and from 1,114 to 1,118 for those of 100 s. No real cluster was run with the change.
