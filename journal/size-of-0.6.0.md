# What 0.6.0 added and removed

Lines from `8ebe1a8` to `459bd3f`, by `git diff --numstat --no-renames`. A moved file counts in both columns, as in the split of `files/mount`.

| Package | Added | Removed |
|---|---|---|
| `internal/rows` | 17,939 | 4,800 |
| `test` | 16,617 | 1,403 |
| `internal/files` | 13,823 | 6,320 |
| `internal/door` | 7,002 | 444 |
| `journal` | 6,479 | 76 |
| `internal/manifest` | 2,876 | 1,406 |
| `internal/branch` | 2,600 | 257 |
| `internal/protocol` | 2,586 | 553 |
| `docs` | 2,172 | 346 |
| `internal/index` | 1,727 | 131 |
| `internal/blob` | 1,595 | 235 |
| `internal/consensus` | 1,400 | 161 |
| `python` | 1,372 | 102 |
| `cmd` | 1,077 | 103 |
| `internal/node` | 1,045 | 99 |
| `internal/checkout` | 1,028 | 0 |
| `internal/ops` | 725 | 52 |
| `internal/bench` | 681 | 66 |
| `internal/csi` | 548 | 0 |
| `internal/base` | 400 | 47 |
| `scripts` | 364 | 55 |
| `api` | 271 | 7 |
| `.` | 262 | 162 |
| `internal/sandbox` | 257 | 0 |
| `deploy` | 202 | 0 |
| `internal/standin` | 198 | 8 |
| `internal/objects` | 194 | 53 |
| `client` | 121 | 39 |
| `internal/dev` | 86 | 12 |
| `.ci` | 2 | 0 |
| All | 85,649 | 16,937 |

The release grew far more than it replaced. `rows/land` was put into layers but not passes, `rows/ddl` and `Translation` were not split, and `pg_dump` was not tried in place of export's script.
