# Applications that nobody tuned to

## The question

Tine had been tuned to its own benchmarks, and [River](real-databases.md) had found faults that they did not. So two more applications ran their own suites, unchanged, each in a database that it creates and migrates.

- Miniflux, a feed reader in Go, at `a19d2fc7`: its four packages of integration tests, four tests at a time. All 1,065 passed in each run.
- Healthchecks 3.11.2, a monitor of cron jobs in Django: 1,657 tests. The same five failed in each run, on PostgreSQL too, in WebAuthn and cron parsing, whose libraries were not the pinned versions.

Nothing in Tine was changed for either.

## Results

Seconds, and in brackets the CPU seconds of the servers. The three kinds took turns on one cluster, so PostgreSQL's own figure includes an idle node. Each is **one run**, on a machine with several times more to run than it has cores.

| | Load | PostgreSQL | With `--real-databases` | A hidden fork |
|---|---|---|---|---|
| Miniflux, PostgreSQL 18 | 155–217 | 42 (11) | 34 (17) | 80 (42) |
| PostgreSQL 15, on a row host | 415–456 | 99 (20) | 94 (25) | 155 (66) |
| Healthchecks, PostgreSQL 18 | 78–118 | 52 (18) | 59 (25) | 105 (65) |
| PostgreSQL 15, on a row host | 340–410 | 112 (27) | 118 (37) | 112 (67) |

A real database is well within twice PostgreSQL's time and CPU. A hidden fork is about at twice the time, and at three to four times the CPU. So test suites should have real databases.

## Single statements

`scripts/bench-statements`, as times PostgreSQL's, by the medians of three. A bulk write has 10,000 rows.

| | 18, 100,000 rows | 18, a million | 15, a row host, 30,000 |
|---|---|---|---|
| `COPY`; `INSERT … SELECT` | 2.7; 1.9 | 1.8; 1.4 | 2.5; 2.2 |
| A backfill of every row | 0.6 | 0.6 | 0.7 |
| A `serial` key | 5.0 | 5.2 | 15 |
| `CREATE TABLE AS`, in ms | 99 | 229 | 316 |
| `ON CONFLICT DO NOTHING`; `DO UPDATE` | 29; 20 | 30; 11 | 24; 19 |
| `DELETE`, in µs a row | 25 | 38 | 36 |
| A join of loaded rows, with its translation | 2.2 | 6.2 | 4.8 |

A narrow row costs PostgreSQL 2 µs, and a set about 10 with its staging and locks, so such loads stay near five times. A row host also draws each key from a borrowed block, in PL/pgSQL.
Upserts still go row by row. In a profile of all the writes that did, locks that spill to a table were the largest part, at 29 µs each, and then the searches for each unique index.

## Fast paths that were weighed for deletion

Direct writes in a block show no gain on the fair rollout, and the standard one has no blocks. But pgbench's simple protocol took 0.37 ms more for a statement with them and 0.70 without, and new-order 0.51 and 0.77, against a target of 0.5.
That is one pair of runs, under a load that varied. They were kept for that target.
