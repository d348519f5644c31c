# Taking a cut

## Problem

A fork must show one instant of three stores that share no clock and no log. Rows are ordered by
PostgreSQL's commits; files and objects by a shard's Raft log. Reading each position in turn is not
enough: a writer that goes row, file, object can slip between the two readings, and the fork then holds a
file whose row it lacks. `TestCutsAreExact` is that writer.

The way out is to take the database's snapshot while the branch's files and objects stand still. What
was open is how to make them stand still, and how often to pay for it.

## Options

All four are in commit `64a86d1`, chosen by `TINE_CUT`. Each run is `tine bench forks --count 8192 --over 5s`
on an idle 32-core machine, three times, with writers on main at `--main-rate` 2,000 (100 file and object
writes a second) and 20,000. Times are in milliseconds, as the range over the three runs.

| Way | Main's rate | Fork p50 | Fork p99 | Main's file write p99 |
|---|---|---|---|---|
| One cut for each request, holding writes | 2,000 | 1,982–2,294 | 3,916–4,391 | 2,081–3,932 |
| Batched, no hold: cut, check, try again | 2,000 | 5.7–5.9 | 21–30 | 10–11 |
| | 20,000 | 12.9–13.5 | 252–492 | 10–11 |
| Batched, holding, then resting as long as the cut took | 2,000 | 5.3–5.9 | 13–18 | 12–14 |
| | 20,000 | 8.9–9.2 | 20–54 | 12–15 |
| **Batched, holding, no rest** | 2,000 | 4.4–4.7 | 12–14 | 12–15 |
| | 20,000 | 9.0–10.0 | 16–20 | 12–16 |

## Choice

Batch, and hold. A cut costs about 1.1 ms however it is arranged, so one for each request tops out near
860 a second, and main's writers queue behind every one of them. Without the hold, forks starve as main
gets busier: the slowest took 3 to 5 s. The hold costs main's writers 2 to 5 ms at p99.

The hold is only there to make the check pass. Exactness rests on the check alone: a linearizable
reading, after the marker has committed, that the branch's head has not moved. So a leader that was
deposed or paused while it held the branch makes a cut fail, not a wrong one.

Batches form at the leader of the parent's shard, because that is where writes are held. If each node
batched its own requests, a hundred nodes would take a hundred cuts of main at a time. The fork itself is
proposed by the node that took the request, which keeps request ids and retries out of the batch.

## A wrong guess

The first version rested between cuts, on the theory that back-to-back holds would starve the parent's
writers. They do not: the gate admits in arrival order, so the writes that one cut held go before the
next cut. The rest bought main's writers nothing, and cost forks a millisecond at the median. It is gone.
