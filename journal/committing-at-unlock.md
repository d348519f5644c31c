# Committing a file when a write lock ends: a failed attempt

**Problem.** SQLite never syncs `-shm`, the mapped index of its write-ahead log. So a snapshot of a default mount has an old or short index, and a connection that stays open through a reset forgets commits or dies of `SIGBUS`.

**Tried.** Before `F_UNLCK` ended an `fcntl` write lock, the mount committed that file with its mapped pages. An insert took 8.9 to 11.6 ms, from 2.9 to 7.3, in three runs of 100 on a loaded machine.

**Test.** An independent test (a model's) inserted 5 rows, ran `tine sync` or not, inserted 10, took a snapshot, inserted 5, synced and reset. Each setting ran once with one connection and once with three. A connection that had stayed open then saw:

| `synchronous` | Synced after 5 rows | 0.6.0 | The attempt |
| --- | --- | --- | --- |
| `FULL` | No | Died, or no table | 15 rows |
| `FULL` | Yes | 5 rows, where a fork had 15 | 15 rows |
| `NORMAL`, `OFF` | No | Died, or no table | `disk I/O error` in three runs of four |
| `NORMAL`, `OFF` | Yes | 5 rows, as a fork had, and it could write | `disk I/O error` in all four |

Forks were the same in both. No fork or reopened database failed `integrity_check`.

**Why it was dropped.** The last line worked in 0.6.0. The likely cause: below `FULL` a transaction does not sync the log, so the snapshot's index names frames that its log lacks. A fix has to commit the two together. That was not tried.

**Since.** [A reset empties the index](bugs/sqlite-forgot-commits-that-the-snapshot-had.md), and SQLite rebuilds it.
