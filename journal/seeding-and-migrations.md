# Seeding a row host, and migrations that hold up one table

All figures are from one machine at a load of 100 to 200, old and new in turn, three times each.

## Migrations

A host copied a rewritten table in its turn, so no pull ran meanwhile, and every new fork on every host waited. So they did while main's `ALTER TABLE` held a busy table.

Tables could already fall behind after a bulk write. Now one that needs a copy does too, and one that main has locked. Seconds until a new fork has read a small table, after a migration of another:

| Migration | Rows | Before | After |
|---|---|---|---|
| A new type | 60,000 | 1.07, 0.92, 1.44 | 0.22, 0.26, 0.80 |
| | 600,000 | 7.2, 6.6, 6.6 | 0.32, 0.25, 0.20 |
| A volatile default | 60,000 | 0.57, 0.68, 0.91 | 0.21, 0.48, 0.41 |
| | 600,000 | 2.5, 2.8, 2.1 | 0.44, 3.5, 0.89; later 0.25, 0.27, 0.16 |
| A new column and its backfill | 600,000 | 0.25, 0.62, 0.39 | 0.22, 0.25, 0.44 |

About 0.2 s of each is three commands and a login. I expected the backfill to stall before, since a pull across a change of the schema had no bound. It does only if the table was written just before: otherwise the pull starts again, and no longer sees a change.

A copy beside the pulls has no turn, and the turn was what made a paused node harmless. Three things replace it.

- **A stamp for each table.** The copy commits only if the table's layout and the host's types are as when it began. Hauls had used the host's one revision, under which any DDL anywhere would restart a copy of hours.
- **A claim that lapses.** A session that only answers pings holds it. A frozen node's `COPY` is never idle, so no timeout would have ended that.
- **The view stays.** A staged copy used to drop the table's view, which nobody had used yet. Forks now translate against it while they wait.

Putting every locked table behind was wrong: one that the host had pulled in full had been served during the lock, and would have waited. Only one that a pull must read is.

What is left: a fork's DDL, merges and user code still wait for every table. Small tables are still copied in the turn. Main keeps its history from the migration until the copy ends.

## Seeding

| Option | Outcome |
|---|---|
| Copy main, as before | Reads all of production, under one snapshot for each table. |
| **Copy another host, by the same code** | Chosen. A host shows a table through the same view and history as main, and records main's snapshot with them. |
| A physical copy of another host | It would run at the disk's speed, and was not built. It brings that host's branches, fences, markers, blocks of keys and real databases, of which each must be undone, and main prunes the history that it needs while it is made. |

`go test ./internal/rows/hosts/follow -bench Seed -benchtime 1x -rows 1000000`, 220 MB:

| From | Main's CPU, s | MB a second |
|---|---|---|
| Main | 0.90, 0.96, 0.87 | 98, 112, 85 |
| A host | 0.09, 0.08, 0.08 | 91, 117, 87 |

So main is spared, and by itself this makes the host no quicker: it still parses rows, logs them and builds indexes. That table had no history. With 600,000 rows, of which a fifth have, and the three builds side by side:

| From a host | The new host's CPU, s | MB a second |
|---|---|---|
| As from main | 5.6, 4.1, 4.3 | 27, 44, 35 |
| **Each row's transaction id copied,** and not worked out from the history | 2.1, 2.3, 2.5 | 63, 80, 54 |
| And built-in types in binary (`c9df8c84`; removed) | 2.2, 1.6, 2.2 | 63, 76, 60 |
