# Sending short reads together

## The problem

A standard rollout cost PostgreSQL about 700 ms for 1,150 statements and its share of main's writes. Timed 20 at a turn, the same statements came to about 260 ms. The profile was flat, and its
top entries were hash lookups that wait for memory. One update took 289 µs on a backend that ran nothing else, and 830 µs when seven backends took turns on a busy machine. So the cost was mostly
that every statement woke a process whose memory had left the processor's caches.

## What was tried

Local runs used `tine bench` on six cores of a machine with a load of 20 to 120 from other work. One command varied by a third from minute to minute, so later variants ran side by side.

| Option | Result |
|---|---|
| The most recently used backend, in place of the session's previous one (32c9c07) | No gain that could be told from noise. Under load, every session held a backend at once anyway. It was kept, since convoys rely on it. |
| A backend that last ran the same statement; one that last read, or wrote | The same |
| A pool of one | A fifth less CPU, relative to the stand-ins', at twice the wait. A write holds its backend while it syncs. |
| A pool of two, on an idle 32-core machine | Nothing |
| Huge pages for PostgreSQL's heap, by `GLIBC_TUNABLES` | A tenth in one local run, and nothing on the idle machine |
| Convoys (77e2f2c) | See below |

A cache of answers in the door was not built. By arithmetic on the Zipf keys it would answer a quarter to two fifths of reads by key, and it needs leases between nodes, and to know which rows an answer depends on.

## The design

A pool has two lanes for short reads. A read that finds one free runs as it always did. Otherwise it takes a backend and waits, for a lane or for 2 ms, while later reads join it. Up to 16 then go
in one write and one transaction. The reads take their branch as parameters, so they need nothing of a session but equal settings.

This puts several branches' statements behind one another, so each is held to 10 ms, 200 rows and 64 kB, and a branch has one rider at a time. No error is ever passed on from a convoy. The read
runs again alone, where the usual code handles it. A slow rider costs its fellows one wait, and its branch then stays out for ten seconds.

## Results

An idle 32-core machine, PostgreSQL 18, `--rows 1000000 --files 10000 --objects 10000`, one run each, at 77e2f2c and its parent.

| | Without | With | Without | With |
|---|---|---|---|---|
| `--rollouts`, `--live`, `--think` | 128, 64, 500ms | The same | 512, 512, 200ms | The same |
| PostgreSQL's CPU for a rollout, ms | 562 | 557 | 559 | 401 |
| The nodes' | 381 | 372 | 300 | 256 |
| Rollouts per hour per core | 3,432 | 3,488 | 3,959 | 5,112 |
| Rollouts an hour | 15,186 | 15,647 | 74,946 | 88,274 |
| Row by key, p50 and p99, ms | 0.70, 3.4 | 0.80, 3.5 | 4.2, 54 | 7.1, 31 |
| Main's writes, p50, ms | 2.7 | 2.8 | 946 | 25 |

A machine with cores to spare forms few convoys, and gains nothing. In a saturated local run two thirds of the reads rode, six to a convoy, and 0.2% of those had to run again.

One lane, for two, took another 4 to 5% off PostgreSQL in a local run and added a quarter to a read's median wait. Two were kept.

The guess had been that a convoy would bring a read down to its cost in a tight loop. It does not. Its six reads have different plans, and starting an executor on each is still a fifth of PostgreSQL's time, as is running it.

## Removed in 0.7.0

Once the door [composed](composed-answers.md) short reads, two standard reads in a thousand reached a convoy. The same held for main-only reads, a second translation that left out branches' versions.
With both off, and kept answers too, a fair rollout on a million rows cost PostgreSQL 1.74 and 1.69 times its clients' CPU, against 1.75 and 1.79.
So both went, in "Delete convoys and main-only reads, and choose a statement's route once". Kept answers stayed: on ten million rows, with keys drawn as if from 2 TB, they saved 11% (735 ms against 823).
