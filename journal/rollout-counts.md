# Holding a rollout's cost by counts

## The problem

No test held what a rollout costs. Its CPU time moves by 40% on a shared machine, so a gain could be lost unnoticed. Counts of work move far less.

## The test

`test/counts` runs a group of six standard rollouts through default mounts, on three nodes with young blobs on. One group before it loads the data and warms the nodes.
It reads the nodes' and the mount process's metrics, and `pg_stat_statements`, before and after. The counts include a sixth of the group's preparation, its reclaim and the benchmark's last check.
The data is 10,000 rows, 1,000 files and 500 objects. Main has no writers, and nothing is merged.

These are the first counts, summed over the nodes. The lone run had four cores of a busy machine, and took 6.2 s. The crowded ones were six copies of the test and twelve busy loops on those cores, and took 6 to 25 s.

| For a rollout | Alone | Crowded, less idle | Idle, a second | Bound |
|---|---|---|---|---|
| Raft entries applied | 528 | 521 to 574 | 7 | 650 |
| Keys read | 1,679 | 1,134 to 1,801 | 6 | 2,400 |
| Keys written | 6,013 | 4,820 to 5,727 | 7 | 7,500 |
| Syncs of the log | 318 | 323 to 387 | 7 | 480 |
| The log, MB | 4.7 | 4.7 | 0.0015 | 5.4 |
| The door's own statements | 33 | 19 to 32 | 0 | 80 |
| The door's fetches | 93 | 93 | 0 | 160 |
| PostgreSQL's statements, with those in functions | 749 | 635 to 668 | 80 | 950 |
| PostgreSQL's plans | 92 | 49 to 66 | 13 | 140 |
| FUSE requests | 2,137 | 2,137 to 2,274 | 0 | 2,600 |
| Nodes' allocations | 175,000 | 159,000 to 195,000 | 9,800 | 230,000 |
| Their size, MB | 39 | 39 to 40 | 0.9 | 52 |
| The mount process's allocations | 13,900 | 13,100 to 13,500 | 540 | 18,000 |
| Their size, MB | 3.5 | 3.3 to 3.6 | 0.05 | 5.5 |

[Notes of progress](witnessing-every-write.md) have since got a count of their own, about 190, and the bound on other statements has lost the 50 that were in it. Theirs allows for 50 a second that go by the clock.
[The tail](the-tail.md) has since lowered the keys and the nodes' allocations, and their bounds.

Each bound is at least 13% above the worst run. Those of small counts are wider: a third group in a row made 123 fetches.
So the test catches a rise by half in most counts, and not one by a tenth. Six rollouts share few syncs, so that count is far above a busy cluster's.
The stand-ins' work, PostgreSQL's syncs and the keys that requests read outside a command are not counted.

## What was tried

- **Plain totals.** An idle cluster runs 80 statements and 13 plans a second, so a run that took four times as long would have broken a useful bound. The test takes off a fixed rate for each second.
- **Measuring that rate just after the run.** It came to 1,100 to 1,600 key writes a second, against 7 later. That was the run's own clearing up. The warm-up's share of it falls into the measured run, and stands for the share that falls out.
- **Labelled counters at each key operation**, as in the first probe, slow a node. A batch now adds up plain integers, and passes them on once.
- **The tests' shared program.** One crowded run lost its mount process. Another test's `go build` had touched the file, which the process takes for an upgrade. The test runs its own copy.
