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

## Again at 0.7.0

With 1,433 cases a run took 1,002 s, and once 1,382 s with nothing compiled. The 26 shared cores were full, so this time it was work as well as order.

| Cause | Change | Gain by itself |
|---|---|---|
| The clock-bound tests ended halfway, and their six cores then had only the linters. | A lane that has ended takes jobs from the list of the other tests. A job is claimed with `mkdir`. | Up to a tenth of the cores' time, by arithmetic |
| Linux shares the cores between sessions, and a build is one beside the cases' hundred. After a change to the rewriter, the first Go test began at 160 s, and the race build was still going at 360. | All is compiled before any test starts. | Not measured alone |
| Two seconds after its start, each of a cluster's seven servers collapsed its code and heap into huge pages. That was 16% of two cases' samples, nearly all in clearing pages. | A program asks once it has used a second of CPU. Most of a case's servers never do. | Four cases took 14.7 and 16.7 s of CPU, against 17.5 and 18.6. |
| Without a journal, ext4 passes over lately freed inodes for each new file, and all clusters lay side by side. That search had about 6% of the machine. | Each case's directory is made in one that has `chattr +T`, which spreads them. | 18 copies of a cluster, made and removed, took 3.8 and 4.0 s of CPU, against 9.9 and 7.8. |
| `test/seconds` lacked the newer jobs, so `test/realdb` began last and ran for 131 s. | It is the mean of two runs. | Not measured alone |
| `go vet` ran before golangci-lint, which has the same analyzers, bar one that is void since Go 1.22. | Only the second runs. | Not measured |
| The cases' program was linked with debugging data, before any could start. | `-ldflags=-w` | About 4 s of compressing, on a busy machine |

| Left | Why |
|---|---|
| Clusters on tmpfs | It saved a further eighth of a case's CPU, before the directories were spread. The reason above stands. |
| A sparse copy of the prepared cluster | It writes 51 MB for 94, and saved no CPU. The files' number is what costs. |
| Fewer jobs at once | Not timed. A run takes the whole machine. |

### Tests that failed now and then

`TestSetsTakeNoLockForEachRow` failed once, and was right. A node goes by a table's size for two seconds, so a quick run never learnt that its tables had passed 256 rows.
A slow run did, and asked for main's plan. Where that plan took an index to a write's rows, the write counted as one of a few rows, and went row by row however many there were.
Now only its text can say so. Sleeps of up to 0.3 s between the statements failed one run in two, and longer ones failed all. The test now takes both ways on purpose.

To look for more of that kind, the package ran on both versions with four of the rewriter's lifetimes cut to a microsecond, and statistics flushed after each statement. Nothing failed.

`TestRandomSchemaHistories` named every table's key `draft_pkey`. Two branches' tables then rightly conflicted, which its model did not expect, and seeds 9101 and 9102 landed too few merges. Each key now has its own name.

`test/cost` once charged a row host's `kept/lookups` 273 buffers, for the usual 135, which is a new cliff. The bill showed 16,748 for pruning. A row host prunes in rounds of its own, and the judge had stopped only main's.
It now waits for the host's too, and stops them. The cell still moves, since it is a mean that takes in all that the servers do meanwhile.
Ten runs on busy cores read 133 to 154, but for one at 198, against a bound of 240. That one was not traced.

The same host's `group/all` reads 7,313 buffers, where a plain table takes 2,942. Nearly all are the scan itself, and main's server has the same cliff at 6,847: a scan pays for the history of 55,000 rows that main has updated.
Why one earlier run put it under its bound is not known. A history that the host had not yet pruned, and so a dearer middle size, would fit.

## Steady before quick

With the phases overlapping, the load averaged 127 on 32 cores and reached 207, and CI refused two submissions in a row. An independent study (a model's) traced seven failures. Four were bugs of the product.
The rest had a clock, and were starved: the linters and the earlier releases' builds ran at the peak, and `nice` does nothing across sessions.

The phases now take turns: the linters; compiling, the releases and `hollow`; the Go tests; the cases. No limit, workload or seed changed, and nothing is retried.

| Option | Result |
|---|---|
| The study's patch: the clock-bound jobs alone, then 8 Go jobs, then 20 cases | It passed in 35 minutes, with a load of 10 to 25 until the cases. |
| The clock-bound jobs on a fifth of the cores, beside 12 other jobs on the rest, then 20 cases | Taken. It fills the idle cores of the early phases. |

`bin/failures` keeps each failure's name and assertion, and the log ends with it.

A fresh clone then passed in 1,467 s: 296 to set up and lint, 65 to compile, 523 for the Go tests and 581 for 1,649 cases. The load was mostly 25 to 55 during the tests, and once 80. Other work ran beside its first five minutes.
A few cases leave their mount process or relay running, which was not traced.

The next run, of the same code, failed twice in its Go tests: [a test's own race](bugs/a-test-took-another-step-for-its-write-back.md), and [one of the product's](bugs/installing-the-branch-role-met-another-change.md).
Those took 851 s, and the load passed 80 before any other work began beside them. Why they were slower is not known. So two runs in a row have not yet passed.
