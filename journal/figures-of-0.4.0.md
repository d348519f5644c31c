# The main number at 0.4.0

Rates climbed through 20,000, 35,000, 50,000, 70,000, 100,000 and 140,000 an hour, by the method in [Performance](../docs/performance.md#rollouts).

| Commit | Run | Highest rate held | Per hour per core | Fork; ready p99, ms | CPU ms: PostgreSQL; nodes; mounts; stand-ins | First rate missed: fork; ready p99 |
|---|---|---|---|---|---|---|
| The [baseline](baseline.md), `a24431d` | 1 | 20,000 | 1,119 | 23; 212 | 1,189; 1,039; 518; 470 | 35,000: 225; 305 |
| | 2 | 35,000 | 1,307 | 17; 138 | 1,087; 872; 465; 330 | 50,000: 51; 289 |
| | 3 | 35,000 | 1,306 | 34; 169 | 1,114; 858; 454; 331 | 50,000: 59; 418 |
| `c3ecb1c` | 1 | 100,000 | 6,040 | 42; 211 | 108; 291; 149; 49 | 140,000: 57; 281 |
| | 2 | 50,000 | 5,733 | 13; 193 | 140; 305; 124; 60 | 70,000: 62; 143 |
| | 3 | 50,000 | 6,159 | 17; 173 | 131; 281; 117; 55 | 70,000: 16; 264 |

That is 4.6 times the baseline at the median. Nodes take half of what remains.
