# What the fixes of 0.5.0 cost

The main number was taken twice beside 0.4.0's, in three alternating runs each. [The figures of 0.6.0](figures-of-0.6.0.md#rollouts) have the method, and the second time.
This is the first, on a quiet machine, partway through the fixes.

| Commit | Run | Highest rate held | Per hour per core | Fork; ready p99, ms | CPU ms: PostgreSQL; nodes; mounts; stand-ins | First rate missed: fork; ready p99 |
|---|---|---|---|---|---|---|
| 0.4.0, `2e16ef2` | 1 | 70,000 | 6,082 | 25; 163 | 114; 288; 139; 52 | 100,000: 43; 426 |
| | 2 | None | | | | 35,000: 15; 255 |
| | 3 | 100,000 | 6,427 | 26; 145 | 103; 278; 134; 45 | None |
| `4ae2876` | 1 | 70,000 | 4,874 | 42; 231 | 224; 308; 149; 57 | 100,000: 45; 274 |
| | 2 | 100,000 | 5,842 | 30; 156 | 166; 271; 136; 43 | None |
| | 3 | 100,000 | 5,410 | 41; 180 | 176; 293; 150; 47 | None |

So the fixes up to that commit cost about 13% at the median, nearly all of it in PostgreSQL's CPU. Which of them do is not known. One slow group is enough to stop the climb, so the rate that holds varies more than the cost.
The caches of nodes and mounts stay warm from one rate to the next: the first rate, on cold ones, gave 3,670–3,919.

## The figures that 0.5.0 published

| Commit | Per hour per core at 35,000 | At 70,000 | At the last rate that held |
|---|---|---|---|
| 0.4.0, `2e16ef2` | 4,428 (missed); 4,759 (missed); 4,583 | Not reached; not reached; 5,535 (missed) | None; none; 4,583 |
| `6288c89` | 3,849; 4,228; 3,620 | 4,728 (missed); 5,189; 5,196 | 3,849; 5,189; 5,196 |

One slow group is enough to stop the climb, and the machine's neighbours were busy, so the last column does not compare the two. At the same rate, 35,000, the fixes cost about 16% at the median.
PostgreSQL's CPU for a rollout rose there from 179–187 ms to 291–338 ms. Which fixes cost that is not known, and those after `6288c89` were not measured.
The caches of nodes and mounts stay warm from one rate to the next, so the first rate gives the least. On a quieter machine, 0.4.0 gave 6,082 and 6,427.

- On like machines 0.2.0 (`b740f6c`) gave 2,317–2,831 and [0.3.0](figures-of-0.3.0.md) 3,343–3,931. They were not run again.

## The fixes of 0.6.0

`8e7c6cb` and 0.5.0 (`8ebe1a8`) took turns on a machine that ran nothing else. Rollouts an hour for each core, as the median and range of three:

| Rate | 0.5.0 | `8e7c6cb` |
|---|---|---|
| 20,000 | 3,398 (3,254–3,468) | 3,348 (3,212–3,414) |
| 35,000 | 4,421 (4,254–4,462) | 4,279 (4,083–4,597) |
| 50,000 | 5,069 (4,868–5,075) | 4,751 (4,512–5,032) |
| 70,000 | 5,227 (4,934–5,385) | 5,053 (4,961–5,301) |
| 100,000 | 5,604 (5,329–5,720); one missed | 5,661 (5,453–5,667) |

It is 1 to 6% lower at every rate but the last. Its runs also waited 1.6 times as long for the host's cores, so a small cost cannot be told from noise.

## The first fixes after 0.6.0

Rollouts an hour for each core, at 100,000 arrivals an hour through default mounts, on 32 cores, in turn.

| Pair | `281837d` | `ad6cb19` | Waits |
|---|---|---|---|
| 1 | 4,462 | 4,838 | Missed by both, on a busy host |
| 2 | 5,894 | 5,503 | Held |
| 3 | 4,813 | 4,059 | Missed by both, on a busy host |

Only the second pair is a main number. It is 6.6% lower: a rollout took 113 ms of PostgreSQL's CPU against 103, 315 of the nodes' against 293, and 180 of the mount process's against 171. One pair does not settle that, so it must be taken again.
A rebase over 50,000 files that main had changed took 3.8 s against 0.08 s, in one run each on a loaded machine.

Taken again at `3066c9a`, which also has the rule for dirty pages and the check inside each commit:

| Pair | `281837d` | `3066c9a` | Fork p99, ms | Waits |
|---|---|---|---|---|
| 1 | 4,922 | 5,197 | 73; 59 | Missed by both |
| 2 | 5,521 | 5,422 | 55; 50 | Held by `3066c9a` only |
| 3 | 5,548 | 5,430 | 51; 75 | Missed by both |

So only one of these is a main number. At the same rate, the two steady pairs differ by 2%: 118 ms of PostgreSQL's CPU against 112–113, and 314–315 of the nodes' against 307–309.

## At `9e2e7ed`

By the same method. The medians are 5,272 and 5,207, well within the spread. The waits held in only one run, which was 0.6.0's, so this does not show that the fixes still hold them.

| Pair | `281837d` | `9e2e7ed` | Seconds waited for a processor | The waits |
|---|---|---|---|---|
| 1 | 4,802 | 5,207 | 66; 96 | Missed by both |
| 2 | 5,272 | 5,026 | 138; 189 | Missed by both |
| 3 | 5,677 | 5,284 | 27; 78 | Held by `281837d` only |

## From 036ca80f to 4a3340e5

Three alternating runs of the main number on 32 otherwise idle cores, with no warm-up:

| | Rollouts an hour a core | Highest rate at which the waits held | A fork's p99 at 20,000 an hour, against 50 ms |
|---|---|---|---|
| `036ca80f` | 7,131; 5,716; 7,330 | 100,000; 35,000; 140,000 | 40, 31 and 30 ms |
| `4a3340e5` | 8,381; 8,329; **none** | 100,000; 70,000; none | 39, 50 and 62 ms |

At each rate a core did 8 to 18% more, mostly in PostgreSQL: 68 ms a rollout against 105. But **a fork may have become slower**, and one run missed that wait at the first rate.
That step has 160 rollouts, so three runs cannot tell it from noise. It was not traced. The first thing to rule out is the first fork after DDL, which now also records rights: on a loaded machine with 2,000 views it took 209 ms, against 111.

## From 8890cf53 to b49d9b4c

By the same method. These fixes include [a note in the database for each write](witnessing-every-write.md). Each commit gave a main number in only one run of three, so that says little. Only the first rate, 20,000 an hour, was reached by all:

| | Main number | At 20,000: an hour a core | Fork p99, ms | Ready p99, ms | Seconds waited for a processor |
|---|---|---|---|---|---|
| `8890cf53` | **None**; 6,713; **none** | 3,584; 4,168; 4,188 | 119; 49; 51 | 195; 154; 136 | 83; 456; 41 |
| `b49d9b4c` | 4,590; **none**; **none** | 4,590; 4,580; 4,200 | 49; 53; 42 | 129; 121; 274 | 140; 3; 29 |

So no cost shows at that rate. At 35,000, in one run each, the later commit did 5,330 against 6,745, and missed its waits. A cost at higher rates is not ruled out.
In both, a fork's p99 at the first rate sits at its bound of 50 ms, even in the run that hardly waited for a processor. With the table above, that makes a real regression since `036ca80f` likely. It is still not traced.
