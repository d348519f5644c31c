# How a row host follows main

## The problem

A row host must show every cut of main exactly as main's server does, a few milliseconds after the cut, while main writes 2,000 rows a second and changes its schema.
Either side may lose its primary. PostgreSQL 15 must work, and its logical slots do not survive a failover.

## Main's transaction ids travel with the rows

The design had each host note its own snapshot when a marker arrived, and record its own history by trigger. Then a cut means something different on each host,
and a new host cannot serve a fork that is older than itself. But what a cut sees is a function of its snapshot and the ids in the history. So a host stores main's
history as it is, and a cut is the same everywhere.

One read form used local state: `age(xmin)`, to skip the history for old rows. A host keeps the id of a row's last writer in a column, and the test became an inlined
function with one form for each type. Keeping `age()` with main's ids would work until the two counters were 2³¹ apart, and then give wrong rows.

## Where the changes come from

| Option | Against it |
|---|---|
| PostgreSQL's subscriptions | No DDL. A table with no key makes `UPDATE` fail on main unless its replica identity is changed. On 15 and 16 a failover of main loses the slot, and the host may have commits that main lost. A dead host keeps WAL. |
| Our own applier over `pgoutput` | Mends the first. After a lost slot it must copy everything, or catch up from the history, which is the next option with a second path beside it. |
| **Pull from main's history** | Each pull is a transaction on main, and waits for main's locks. |

Main's history already names every key that a transaction changed. A pull reads, in one snapshot, the history rows that the last snapshot did not see and the live rows
of their keys. The host commits them together with the snapshot. No state lives outside ordinary tables, so a failover on either side needs no code, and
`wal_level` can stay as it is.

A snapshot can see a commit that a failover takes back, or pass an id that is then used again. So a pull's transaction ends in a replicated commit, as a cut's does.
It runs while the host applies the rows.

The subscription was built as a benchmark only (af9e13b): the table, its history and the markers, with no DDL. The applier was not built.

`go test ./internal/rows/hosts/follow -run xx -bench Reach -benchtime 200x`, and the subscription beside it: PostgreSQL 15 with fsync and no standbys, 2,000 single-row updates
a second, a cut every 50 ms or so. The wait is from the cut until the host durably has it. Two runs, at a load average of 100 to 135 on 32 cores, which lengthens every round trip.

| | Cores on main | Cores on the host | Wait p50, ms | Wait p99, ms |
|---|---|---|---|---|
| Subscription, 1 table | 0.19, 0.23 | 0.29, 0.34 | 3.7, 2.9 | 23, 15 |
| Pull, 1 table | 0.06, 0.07 | 0.12, 0.13 | 19, 14 | 52, 38 |
| Pull, 101 tables | 0.09, 0.09 | 0.14, 0.13 | 19, 21 | 65, 60 |
| Pull, 1,001 tables | 0.20, 0.19 | 0.16, 0.16 | 26, 33 | 54, 89 |

The subscription wins on the wait, since a pull makes five round trips and applies what has gathered. An earlier pull, every 25 ms at a load near 45, waited 6.5 ms.
The pull takes about a third of the CPU on the servers, which every host pays all the time, and the node that carries the rows adds 8 µs for each. With many tables, what is left is reading each sequence.

A row costs 12 µs on main and 26 µs on the host, and a host that is behind gains 25,000 rows a second (`-bench CatchUp`). The first copy ran at 200,000 rows or 45 MB a second,
indexes included (`-bench Copy -rows 1000000`), while it was one stream.

## The first copy

At that rate 2 TB takes half a day. A base backup would be fastest, but a host has other tables than main, with main's transaction ids as values, so every row would still be rewritten once, and a managed
server can be given none. Copying several tables at once does nothing for the one table that is most of a database. So one table is split into ranges of pages, which eight pairs of sessions copy in one exported snapshot.

Only the session that has the turn may change a host, which is what makes a paused node harmless. The others therefore fill a table of their own, and the turn puts it in place together with the history. That is not
safe for an older snapshot, so a table that cuts already read on the host is still replaced by one stream.

`-bench Copy -rows 3000000` (660 MB with indexes, main taking 2,000 writes a second), the builds running side by side on 32 busy cores:

| Load average | One stream | Eight | Eight, in binary |
|---|---|---|---|
| 77 | 57 MB/s | 125 | |
| 141 | 49 | 81 | 83 |
| 129 | 55 | 86 | 88 |

No run had cores to spare, so these understate the gain by an unknown amount. In one of 5.3 s, the rows took 3.2 s and the indexes 1.2. The binary format was not kept: it gained 2%, and serves only some types.

## What main keeps

Main prunes to the oldest host's *floor*, the last snapshot that the host has durably pulled. Treating that snapshot as one more kept cut would cost less while a host is down,
but a table with no key has a ledger whose entries cancel within an epoch, and a host that had the addition would never hear of the removal.

After an hour without progress main lets go, and the host copies each table again in place. Its old forks read on, because a table's rows and history at *any* later
snapshot show every earlier cut. The same fact lets each table of the first copy have its own snapshot, so no transaction on main lasts longer than one table.

At first any host that answered counted as alive. One that could not follow some DDL would have kept main's history for ever.

## Schema changes

A host has no copy of the user's tables by name. Rows go in one plain table for each set of side tables, with columns named by number, so renames, partitions and
constraints need no following. Replaying main's statements was rejected, because an event trigger does not see them reliably ([following-main-ddl.md](following-main-ddl.md)).
The host compares layouts instead, and the named objects that branches use directly: types, operators, aggregates and so on.

| On main | On a host |
|---|---|
| A new column whose rows all have one value | The same `ADD COLUMN`, from `attmissingval`, if no file of the table has changed |
| Any other new column, or new side tables | That table is copied |
| `TRUNCATE`, or a partition comes or goes | It is in the history. While no cut exists main records none, so it notes the table, which is copied. |
| A crash that empties unlogged tables | They are copied. A row in an unlogged table of Tine's tells. |
| A new index | Built in the pull, or concurrently if the table is large. At first it was always in the pull, where one `CREATE INDEX` would have stopped every host at once. |

`TRUNCATE` and rewrites hide rows from a snapshot that is older than its lock. A pull therefore locks the tables that it expects to read before it takes its snapshot,
and starts again if another turns out to be written. With a lock timeout of 200 ms, migrations in the tests kept meeting pulls that held their next table. It is 20 ms.

## Generated keys

Keys must differ across servers, and should lie above every key that the branch sees.

| Option | Against it |
|---|---|
| A residue class or a far range for each host | Main's own sequence is dense, and would run into them. |
| Ask main for each key | Needs an extension, and puts every insert on main's server. |
| Blocks, dropped at each pull | Wastes a block 40 times a second on each host. |
| **Blocks, each stamped with when it was drawn** | A new fork's first insert may wait for main. |

A branch draws from a block only if that is newer than its cut. A block is twice what was used of the last, from 8 to 8,192, and stays if nobody has drawn since.
It lives in sequences, since a `REPEATABLE READ` transaction must see a refill. Main draws it with `nextval`, and stops at the first gap: `setval` would race with main's own inserts.

## What went wrong

- **The search for written tables scanned all history.** Its condition was `range OR = ANY`, and under `LIMIT 1` the planner took it for a filter. In a 12-second run it read 6,400 pages
  a pull, and it grew with the oldest fork. It showed only because a longer benchmark cost twice as much a second. It is now a list of spans, and reads 5 pages. A test counts them.
- **A bulk load took seven minutes to reach a host.** The statement that applies rows had a join, planned while the table was empty, that scanned the table for each row. It has
  no join now, and plans are dropped before a large batch. A test counts the pages.
- **A column that came and went between two pulls read as NULL** in the fork between, which the checker found. Dropping a column clears its `attmissingval`, and the host took that for a
  default of NULL. It now copies the table.
- **One probe for each table** took 74 ms a pull and half a core of main with 1,000 tables. All but the 16 busiest now announce their writes in one table, through a trigger on their history.
- **Unlogged sequences.** After the first real failover, on 15.18, the new primary answered `bad magic number in sequence` for one made a minute before, and no host could pull again. Tine uses none for hosts now.
- **`MERGE` and a fill factor of 90** were expected to make applying much cheaper than `ON CONFLICT`. Side by side they gave 24.0 and 25.6 µs a row against 26.3, and were not kept or committed.
