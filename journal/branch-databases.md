# Databases in a branch

## Problem

`manage.py test` connects to `postgres`, creates `test_<name>`, migrates it, clones it for each worker, and drops them all. A branch had one database, so
Django ran only with `TEST NAME` and `--keepdb`, which is not the application unchanged.

## Options

The last is in use. The first was [built far enough to measure](#real-databases).

| Option | Against it |
|---|---|
| A real database for each | A file copy and a pool of connections for every rollout. `TEMPLATE` of the first database would copy 2 TB, and show main's rows instead of the branch's. |
| Several schema generations inside one branch | A clone must keep seeing its template's old rows, so it needs a cut that reclaim honours. That is a fork under another name. |
| **A hidden fork** | Kept. Cuts, fences, reclaim and homes needed no change. |

The hidden fork has no name among the branches. Its owner lists it, and a discard of the owner takes it in the same manifest entry.

An empty database is a fork with a flag, which makes it inherit a constant schema with only `public`. Forking and then dropping everything would have left a moment, or after a crash a
lifetime, in which the new database held its owner's tables.

## Forks and merges

At first a fork did not inherit these databases, on the guess that they hold only what a test runner throws away. But a trainer migrates the test database once, in a prepared branch, and forks that for every rollout.

A branch's databases share its server, so one snapshot is a cut of them all. Each gets a marker of its own with that snapshot, since markers say whose sequences are shared, and one manifest entry makes all the hidden forks.
A parent with no databases pays no round trip, and forks of main run the old code. `-bench ForkWithDatabases` in `test/sql` (200 forks; load average about 50 on 32 cores) took 4.2 ms a fork with no databases and 7.8 ms with three.

| Option for knowing which databases exist at the instant | Against it |
|---|---|
| Catch up with the manifest, then list | A quorum read for every fork, and the list can still change before the cut |
| A counter in the owner's record | A new stored field, which replicas that replay older entries would count differently |
| **List from the local copy; the manifest refuses a list that was ever stale** | It scans the branches made since the list was read, for a database that came and went. |

Making the hidden forks only when first opened would save records, but the fork would have to hold its parent's databases and their cuts by a second mechanism.

A merge has nowhere to put them, since main's other databases are not attached.

## Real databases

A database that starts empty shares no rows with main, so PostgreSQL could run it natively. Commit 0446d2d does that: the door makes a real database and passes bytes to it. The next commit takes it out.
These are single runs on 32 shared cores at load averages of 55 to 140, each against plain databases in the same run.

| Times plain | Hidden forks | Real databases |
|---|---|---|
| `tine bench migrations`, one at a time, two rounds | 20 and 21 | 2.4 and 1.5 |
| The same, eight at once | 10.6 and 9.7 | 1.1 and 1.2 |
| django-allauth's migrations and tests, sixteen at once | 2.4 | 1.8 |

| Promise | Hidden forks | Real databases |
|---|---|---|
| A fork inherits its parent's databases at the same instant | One snapshot, and about 1 ms for each | Broken. A snapshot does not cross databases, and `TEMPLATE` fails after 5 s if a session is connected. A clone took 130 to 260 ms and 11 MB. |
| Isolation | As any branch | The role listed every database and session on the server, changed its own `work_mem` for good, and turned `synchronous_commit` off. No byte limit applies, and each client holds a server connection. |
| Row hosts | Follow the owner | Each lives on one server, and nothing mirrors it. |
| Reclaim | With the owner | Not built. `DROP DATABASE` forces a checkpoint, and took about 500 ms. |

Real databases win on speed and lose on every promise, so hidden forks stay. They also do nothing for a migration of the branch's first database.
They [came back later](real-databases.md) as a choice, with an answer to each row of that table.

## Details

- The name travels in the token, because a clone shares its template's generated views. Keying the views by name would leak a set for each of the random names that shadow databases get.
- `pg_database` comes from the manifest when a statement is translated. Translations of functions are shared, so they cannot hold the list.
