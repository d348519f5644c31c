# Taking the figures of 0.6.0

The performance page had come to mix three releases' figures, and the README quoted 0.4.0's as limits of today's. Those that could be were taken again, and the rest moved to
[0.4.0's page](figures-of-0.4.0.md). [Performance](../docs/performance.md) has the results and the methods. This page has what does not belong there.

## Beside 0.5.0

The main number, with the two commits taking turns on one machine that ran nothing else:

| Commit | Per hour per core, in each run | At | CPU ms at 100,000, in each run that got there: PostgreSQL; nodes; mounts; stand-ins |
|---|---|---|---|
| 0.5.0, `8ebe1a8` | 3,045; none; 4,976 | 20,000; none; 70,000 | 176; 285; 137; 47 |
| `0a3b829` | 4,538; 5,551; 4,868 | 70,000; 100,000; 35,000 | 129–145; 304–342; 171–205; 44–52 |

The figure swings with the rate at which a wait first misses, and the first pair had a busy host. At equal rates, in neighbouring runs, this release does 0.96 to 1.23 times as much:
its mounts and nodes cost more than 0.5.0's, and PostgreSQL less.
