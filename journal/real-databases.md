# Real databases for tests

They have since become the default, and a fork [seals them](sealed-databases.md) in place of the copy that this page describes.

## The problem

The tests step was the largest cost of the agent's rollout. Django creates a database, migrates it, runs its tests and drops it. As a [hidden fork](branch-databases.md) that took three to five times as long
as on PostgreSQL, and five to eight times the servers' CPU. Each DDL statement is tried and described, each table gets views and functions, and each row goes through them, for a database that shares nothing with main and is never merged.
A correct migration could also be refused, for `CREATE EXTENSION pg_trgm`.

A first try at real databases had been fast, and had broken four promises: forks, isolation, row hosts and reclaim. This page says how each is kept.

## Isolation

A function's body can run any statement, so the door's list cannot be the wall unless bodies are translated, which is the cost to be avoided. The list gives clear refusals, and the walls are the server's.

| Who a session is | Against it |
|---|---|
| One login for all | A role may change its own password and defaults, in a `DO` block, and no event trigger fires for that. One rollout could lock its siblings out, or set their `search_path`. |
| A login for each branch | With a password of its own choosing, it could log in past the door, to main's database too. A copy would need new owners. |
| A superuser who sets the session's authorization | `RESET SESSION AUTHORIZATION`. |
| **One owner that cannot log in, and a login for each session that is switched off before the client's first message** | Chosen. It costs three small catalog writes a session. |

A shared catalog's rights are kept in each database, as are all functions and views. So a template closes `pg_database` and its kin, replaces the functions behind `pg_stat_activity` and `pg_locks`, and revokes every function that nobody has listed.
Renaming `pg_database` there, to put a view in its place, was not tried: the cache of shared catalogs' descriptions is one file for the whole server. The door renames the word instead, and a body that names the catalog is denied.

`TestNoCatalogShowsASibling` reads every catalog and view, both past the door and hidden from it, and searches for a sibling's names. It found `pg_group`, which reads memberships with its owner's rights.
`pg_dump` failed at first, since it shuts out all views but PostgreSQL's own. Having the door soften that was half a fix: `pg_upgrade` and `pg_dumpall` do not come by the door, and one template stopped them for the whole server.
So PostgreSQL's own views call functions instead.

## Forks

No snapshot reaches into another database. `CREATE DATABASE … TEMPLATE` fails while the template has a session, so a copy is exact if none begins until the cut has been taken. The fork holds an advisory lock for that long, and a login checks it after connecting.

| Option | Against it |
|---|---|
| Refuse | A trainer migrates the test database once, in the prepared branch. Checkpoints would fail after `--keepdb`. |
| A copy for each fork | A thousand forks would take a thousand copies, inside one call. |
| Give the parent's database to the forks, and let the parent copy it back | A forker that pauses before the manifest's entry could freeze a database that has been written since the cut. |
| **One frozen copy for a cut, copied again at each fork's first login** | Chosen. Forks of a snapshot, and resets, copy nothing. |

A real database is recorded as a hidden branch with no rows, so discards, fences, listing and the check that the list did not change during a fork needed nothing new.

## Reclaim

The database is made before it is recorded, so a crash leaves an orphan, which looks just like one that is about to be recorded. Its name holds a time on the manifest's clock, after which the manifest refuses it. Past that time an unrecorded one is safe to drop, however long its maker was paused.
The horizon would have served too, but it moves every two seconds, and a slow copy would never be accepted.

## Measured

`manage.py test` of the agent's application, on PostgreSQL 18 with one node, on main's server. The three kinds took turns, after a round that warmed the caches, and printed the same. CPU is the server's and the node's, for each rollout.
Other work kept the machine's load between 70 and 220, which shows in the times.

| | Plain | Hidden fork | Real |
|---|---|---|---|
| One at a time, seconds | 4.1, 7.3, 4.0 | 17.4, 17.1, 8.9 | 5.8, 5.8, 4.6 |
| CPU seconds | 1.82, 2.68, 1.62 | 7.48, 7.71, 6.82 | 2.37, 2.22, 2.28 |
| Four at once, seconds | 4.3, 7.2, 6.1 | 24.1, 39.2, 28.4 | 13.7, 13.2, 7.7 |
| CPU seconds | 1.46, 1.45, 1.48 | 10.15, 12.60, 11.62 | 2.53, 2.34, 2.34 |

By the medians, this change alone takes the step from 4.2 to 1.4 times PostgreSQL's time, and from 4.1 to 1.3 times its CPU. With four at once, it goes from 4.6 to 2.2 times the time, and from 8.0 to 1.6 times the CPU.
The floor is the door's hop, which adds two wake-ups to each statement. Those wait longest on a full machine.

## An application that nobody tuned to

River 0.52, a job queue in Go, ran ten of its packages' own tests, once in each kind of database and all three at the same time. Each test migrates a schema of its own, and many listen and notify.

| | Passed | Failed | Seconds |
|---|---|---|---|
| Plain | 1,368 | 1, which reads a directory that its module lacks | 27 |
| Real | 1,368 | The same | 38 |
| Hidden fork, stopped after five packages | 319 | 622 | |

The hidden fork gave `40001` to migrations of different schemas that ran at once, and many tests then found no tables. It also refused the upsert by which River inserts a job, which returns the old row. Neither is mended.

## With each other feature

The tests are in `test/realdb`.

| Feature | Outcome | Test |
|---|---|---|
| Fork, snapshot | Exact, or refused while a session is connected. A snapshot's cannot be opened. | `TestForksCarryIt`, `TestAForkIsOfOneInstant` |
| Reset | Exact. Sessions end. Refused if the snapshot has some on another server. | `TestAResetCarriesIt` |
| Merge, `--combine`, `--since`, revert | They cover only the first database, as before. | None of its own |
| Rebase | Keeps them, and so its host, even a drained one. Sessions end. | By hand |
| Row hosts | Forks stay on the host, or are refused. Removing it drops them. | `TestForksCarryIt`, `TestARemovedHostIsLeftClean` |
| Main's server | Only with leave. A managed main is no branch's home. | `TestOnMainsServerWithinTheOperatorsLimits` |
| Local mounts | `CREATE DATABASE` takes a cut, as before. | None of its own |
| DDL on main | Nothing is shared. | |
| Reclaim | With the branch. | `TestForksCarryIt` |
| Loss | The branch is marked, and then the database leaves its list. | `TestItsLossMarksTheBranch` |
| Backup | The server's own has them. A restore without one is a loss. | `TestRowHostsAreRestoredAndDetached` in `test/operate` |
| Detach | Counts them as unmerged work. Drops them and their roles, by the statements that empty a host. | `TestARemovedHostIsLeftClean` |
| Upgrade | Old records lack the fields, and mean hidden forks. `pg_upgrade` leaves `pg_catalog` behind, so a login that finds no walls raises them. | That login: `TestDatabasesAreMadeAndListedFromInside` |
| Death of a node or the server | Commits last, locks are freed, orphans go. | `TestCrashesLoseAndLeaveNothing` |

## A second reader

Sessions, roles, settings and files stayed apart. What a server shares in memory did not.

| Found | Now |
|---|---|
| The limit on locks was for each database. One branch took 37,000 in each of six and kept them, and logins failed all over the host. | The limit is for the branch. |
| One statement filled the table with advisory locks before the door looked, and a sibling's login failed. | Their functions count a session's locks at one call in 256. A count at every call would scan the server's table each time, and a tally in a setting is the session's to change. A lock and its release take 5 µs together. |
| A listener that stayed in a transaction held on to the server's one queue of notifications, with no limit short of its 8 GB. So would one that stopped reading. | Past a quarter of it, such sessions end. PostgreSQL does not say who listens, so a sibling's long transaction ends too. |
| `pg_database` showed one locale for all, and `pg_database_size` measured the first database. | Both read the row of the database that holds the name. A transaction whose snapshot is older than a fork's first login to an inherited database does not list that one. |
| A login that raced a reset failed with "no rows" or "branch discarded". | It follows the branch, as other logins do. |
| By reading: `pg_locks` left out sessions that began after the transaction first read it, and `pg_blocking_pids` answered for a sibling's. | Both take the sessions afresh. |
| `DROP OWNED` in a body tried to revoke the common owner's rights on every real database. Its warnings named them, and they could not be dropped until its transaction ended. | The grant's record in `pg_shdepend` is deleted, so it finds none. A grant to a group would only have moved the fault to `DROP OWNED BY` that group, and one to `PUBLIC` would let main's roles in. |
| A function that autovacuum ran was held only to its minute. | Reclaim weighs the workers five times a second, and measures their branches. It ends one that is past a limit, and clears the database's counts, or the next would start over. A read-only default for the database would have stopped the writes at their root, but `pg_dumpall`'s output would no longer load. |

Left as they are:

- `CURRENT_CATALOG` is refused in a quoted body or statement. In a computed text it [must](limits-of-the-stores.md) give the server's name for the database.
- By reading: locks on tables can still overshoot for a second.

Under a managed main, two clients forked a branch 50 times while a third counted through two real databases and the first, with a new login for each step, and a node was killed. One reading lost its connection. The other 49 were each of one instant.

`scripts/bench-agent` ran once to its end, small (20,000 orders, two siblings, one round), with equal output. The tests step took 1.2 times the private copies' time and 1.6 times their servers' CPU.
