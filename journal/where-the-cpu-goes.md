# Where a rollout's CPU goes

The fair rollout cost 2,320 ms where 0.5.0's cost 2,408, and the nodes' share had risen from 679 to 1,050. This page is the account that was taken before anything was changed, at `642a2bfe`.
The machine had 32 cores and a load of 90 to 190 from other work. Each figure is one run.

## By process

The fair run is `scripts/bench-fair` at its full size, with `pg_stat_statements` on. The standard one is 832 mounted rollouts at 100,000 an hour.

| For a rollout | Fair: CPU ms | Sleeps | `read` and `write` calls | Standard: CPU ms | Sleeps | `read` and `write` calls |
|---|---|---|---|---|---|---|
| Nodes | 990 | 2,490 | 20,150 | 278 | 920 | 6,420 |
| PostgreSQL: branches' backends | 452 | 1,060 | | 50 | 65 | |
| PostgreSQL: main's writers, fetches and reclaim | 280 | 775 | | 62 | 180 | |
| Mount process | 188 | 1,290 | 14,030 | 141 | 450 | 12,330 |
| SeaweedFS, or stand-ins | 158 | 1,260 | 2,490 | 42 | 380 | 740 |
| Relay | 103 | 1,230 | 10,140 | | | |
| All | 2,194 | | | 572 | | |

| Counts for a rollout | Fair | Standard |
|---|---|---|
| Round trips to the SQL door, main's included | 1,490 | 1,200 |
| Reads that a node answered, of 1,000 | 680 | Nearly all |
| Fetches of rows for those | 370 | 85, from cold |
| Branches' commits in PostgreSQL | 121 | Shared |
| New backends, which open writes need | 0.33 | 0.04 |
| Plans of branches' statements | About 35 | |
| Listings; reads; commits at the file door | 100; 65; 105 | 35; 80; 100 |
| Bytes that the nodes wrote to their disks | 38 MB | 1.3 MB |

## The nodes

| Share of the nodes | Fair | Standard |
|---|---|---|
| **Pebble's flushes and compactions** | **28%** | Under 2% |
| SQL door | 23% | 28% |
| File door and other calls | 13% | 17% |
| HTTP, which is mostly the S3 door | 7% | 16% |
| Applying commands | 6% | 11% |
| Collector | 6% | 3% |
| Scheduler | 2% | 8% |

**The rise is [young blobs](young-blobs.md).** A rollout writes 2 MB of contents. Each node put them in its log's tables and in its state, and compactions then compressed and rewrote them: 38 MB in all.
They probably also pushed the versions out of Pebble's cache. On their way they are copied about twenty times, which is half of all that the nodes allocate.

## PostgreSQL

No statement has a tenth. By their time in `pg_stat_statements`, which includes waits for a processor:

| | Calls | ms |
|---|---|---|
| Reads in full, for want of a table's lock or near the branch's own writes | About 130 | 50, and 30 of planning |
| Aggregates, and sorts by text or date | 135 | 38, and 10 of planning |
| Fetches of pages | 350 | 50 |
| Direct writes | 125 | 45, and 10 of planning |
| Inserts with a generated key, in the general form | 25 | 43 |
| Main's writes | 330 | 65 |
| Comparing cuts, on each node; pruning history | | 30; 10 to 25 |

- Each open write holds a backend, so 330 of them take turns and every one runs cold. Each vacuum of a side table makes all of them plan again.
- With 250 writes open, `pg_current_snapshot()` took 4% of the server, since it sorts their ids, and each statement called it twice.
- Four times the memory for the nodes took fetches from 370 to 220. But each brought more rows, and PostgreSQL's time for them did not fall. Most misses in such a run are probably a page's first.

## The rest

Three quarters of the relay and half of the mount process are the kernel, mostly in waking the other side. By estimate, most of SeaweedFS's work is write-back of main's objects, at about ten requests each.
Each of those requests guards against a loss, so none was removed.

## A fresh cluster's first rollouts

Ready p99 at the main number's first rate was over 220 ms in every run. The server's log shows why. A table's views are made when a statement first needs them, under a lock.
On a node that had yet to hear of them, each of the group's sessions opened a new connection, queued for that lock, and looked them up in catalogs that its backend had yet to load.

Now one session of a node makes them, and the others wait for it in the node. A new cluster's first 32 rollouts, in turn at a load of 100 to 160:

| Ready, ms | p50 | p99 |
|---|---|---|
| Before | 338; 291; 383 | 440; 438; 451 |
| After | 389; 228; 246 | 528; 250; 344 |

The queue is gone from the server's log, but one pair of three came out worse, and no quiet machine has been tried. What remains there is about fifteen new connections, each with cold catalogs.
The first mount also starts the mount process. Keeping a few backends warm was not built.

## What was tried next

Each row is one change, in pairs of clusters side by side, [as for the annex](annex.md#what-it-gains), at a load of 250 to 530. Figures are CPU ms for a fair rollout, without and with.

| Change | PostgreSQL | Nodes | Kept |
|---|---|---|---|
| [Young blobs outside Pebble](annex.md) | The same | 926, 860; 936, 867; 863, 725 | Yes |
| Counts, exact sums, and orders by numbers and times, composed by the door | 711, 662; 644, 596; 646, 617 | 939, 940; 843, 831; 861, 843 | Yes |
| Three fewer copies of a command's contents, timed together with the next | | 970, 960, which is near the noise | Yes: it is a few lines |
| Direct inserts with a generated key, in a block (`9fab02b6`) | 674, 675 | | No |
| No `pg_current_snapshot()` unless main has had a rewrite (`910e195e`) | 667, 669 | 925, 935 | No |

- Composing took the door's answers from 831 of 1,000 to 930, for 80 more fetches. Order by text still goes to PostgreSQL, since it needs a collation.
- The insert's trigger was thought to be its cost. But the direct form took the same 1.6 ms, so the time must be in the draw, which is a dozen PL/pgSQL functions on a cold backend.
- The snapshot's pair had only some tens of writes open, where the profile had 250. It may yet pay with thousands.

## What the later features cost

Two comparisons with 0.5.0, on machines that ran nothing else, hours apart. Between them came mounts that outlive their process, accounts of usage, limited credentials, locks across nodes and ancestry by key.

| | Per hour per core, in each run | CPU ms at 100,000 an hour: PostgreSQL; nodes; mounts; stand-ins |
|---|---|---|
| First: 0.5.0 | 4,798; 3,676; none | 184; 299; 153; 49 |
| First: `e284542` | 6,046; none; 6,270 | 118–121; 298–301; 136–137; 42–43 |
| Second: 0.5.0 | 3,045; none; 4,976 | 176; 285; 137; 47 |
| Second: `0a3b829` | 4,538; 5,551; 4,868 | 129; 304; 171; 44, and on a busy host 145; 342; 205; 52 |

The mounts went from a tenth under 0.5.0's to a quarter over. Their journal is the suspect, though a profile gave it only 3 to 7%: it has not been timed alone on this workload.
Ready p99 at the first rate fell from 223–485 ms to 145–222, so every run now has a figure.

On the fair rollout, one loaded run each had given 2,408 ms for 0.5.0 and 2,320 for `a28dcf6`, whose nodes took 1,050. [Three alternating pairs](figures-of-0.6.0.md#the-fair-rollout) after the annex gave 2,766 and 2,091, with the nodes at 778 and 881.
