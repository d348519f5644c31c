# CI in a quarter of an hour

## The problem

A run took 27 to 47 minutes on 32 cores. It had three phases in a row: the Go tests, the clock-bound Go tests, and 873 cases with a cluster each.

## Where the time went

Measured at 0.5.0 on a machine with a load of 60 to 250, so the wall times are long and the CPU times about right.

| Work | Wall, summed | CPU | Cause |
|---|---|---|---|
| The cases, but for eleven | 12,000 s | 5,500 s | They sleep more than they work, and ran 16 at a time. A cluster's first start was 3.3 s of the median case's 5. |
| The eleven that need an earlier release | 130 to 335 s each | 160 to 350 s each | Each built its own copy, and four releases serve them all. |
| `test/sql`, one half | 597 s | 730 s | Its tests take turns on one cluster. Three processes shared them by first letter. |
| `test/branching`; `test/files` | 321 s; 183 s | 305 s; 173 s | The same |

So about a third of the cores' time would do. The wall was order and waiting, and not work.

## What was done

| Change | Gain by itself |
|---|---|
| Each earlier release is built once, and kept with the tools | Seven builds on a new machine, and all eleven after that |
| Plain cases start from a copy of a stopped, empty cluster | 1.2 s of CPU a case with one node, 1.4 s with three and 3.5 s with a row host; ready in 0.8 s against 2.8 |
| `test/sql` in five shards for each version, by the hash that already chose its half; three other packages by name | The longest job is a fifth as long |
| The longest jobs start first, by `test/seconds` | No job of minutes starts last. Not measured alone. |
| The three phases overlap, and the clock-bound tests have a fifth of the cores to themselves | The run is as long as its longest phase, and not their sum |

A fresh clone then passed in 10 min 49 s, with 887 cases and 224 minutes of CPU, on an idle machine that already had the tools, the earlier releases and the compiled dependencies.
A new machine also installs and compiles those, which was not timed as one run. The shards of `test/sql` set the pace, at 280 to 400 s.

## What was tried and left

| Option | Result |
|---|---|
| Clusters on tmpfs | 0.5 s of CPU a case, but a sync would cost nothing, and races would differ from a disk's. |
| `GOMAXPROCS=4` for the cases | Within the noise: 2.9 and 3.2 s against 3.1 and 3.5. |
| Shards that claim tests as they go | Not built. It balances better, but a test's predecessors on the shared cluster would differ in each run, and a failure could not be repeated. |
| Shorter timers, through `fault.Wait` | Not done. With enough jobs at once a sleep costs little, and the cases go on testing the real waits. |

## What went wrong

The first way of dealing out a package's tests spelled `1~3` for `sed`, and the shell expanded the tilde. The list came out empty, and seven shards passed with no test run. An empty list now fails its job.

## What it found

The halves could drop a test without a word: if a test and its subtest both asked for their half, and the hashes differed, neither process ran the subtest. Now the process that takes a test runs all below it.
