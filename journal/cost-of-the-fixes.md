# What the fixes of 0.5.0 cost

The main number was taken twice beside 0.4.0's, in three alternating runs each. [Performance](../docs/performance.md#rollouts) has the method, and the second time.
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
