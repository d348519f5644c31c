# Sealed databases

## The problem

Most of a real rollout's CPU is its test suite, in a database that the suite creates. By default that was a [hidden fork](branch-databases.md). [Real databases](real-databases.md) were a choice, because a checkpoint copied each,
was refused while a session was connected, and tied the branch's forks to one host.

Three public suites that nothing was tuned on ran once each, from creating the database to the last test, on three busy cores. CPU is that of the servers and the node.

| Seconds; CPU seconds | Plain | Hidden fork | Real |
|---|---|---|---|
| Django 5.2's own, six modules (1,091 tests) | 11.3; 5.7 | 70.4; 74.2, and 77 tests failed | 15.8; 10.9 |
| Sequelize 6's integration tests, three files (197) | 13.4; 11.5 | 89.0; 110.4 | 13.9; 11.3 |
| Redmine 5.0's migrations and three files of tests (510) | 72.5; 25.0 | 159.4; 89.8 | 76.0; 21.0 |

So a hidden fork takes 2.2 to 6.6 times the time and 3.6 to 13 times the CPU, and a real database 1.0 to 1.4 and 0.8 to 1.9.

The other candidate, one generation of the schema for all siblings that run the same migration, was not built again. Its prototype took a repeated migration from 8 times to about 2, and sixteen first runs from 8 to 14.
It does nothing for the tests themselves, which here took 1.9 and 5.3 times as long apart from their migrations (Redmine, Django), nor for what a hidden fork refuses.

## A fork

PostgreSQL copies only a database that has no session, and no snapshot reaches into another database.

| Option | Against it |
|---|---|
| Copy at the fork, as before | Every checkpoint of a rollout that keeps its test database copies 8 MB or more, whether or not anything has used it since. |
| Copy the files beside the sessions | The servers' one log of commits would later show an open transaction's rows in the copy, and no standby would get it. |
| `pg_dump` | It needs no session to move, but takes a second or more, computes materialized views again, and changes OIDs. It is the last resort, [below](#sessions-that-cannot-leave). |
| Copy the catalogs' rows, and then the tables' | Exact, and blind to sessions. But it writes to forty catalogs, and makes storage by tricks. Not built. |
| **Seal the database, and copy it for whoever next connects** | Chosen. A checkpoint copies nothing, and a rollout pays once for each use that follows one. |

The last had been rejected once, since a forker that paused could freeze a database that had been written since its cut. The answer is to seal first, on the server, and for good: a limit of no connections, and then no session.
A claim replaces the database's record, so the manifest's existing check that the list has not changed refuses the paused fork. Exactness rests on no lock and no clock.

The parent must not be locked out of its own data. So its claim is exempt from the server's limit, which the fork checks instead, and a slow copy outlasts its login and is renamed to a fresh id.

## Sessions

Sealing needs them gone. Between transactions the door reads a session's state, closes its backend, and gives the state to a new one at the next statement. The same step lets a session outlast a reset, make room on a crowded server,
follow a drain, and go to another door when its node stops.

| State | The difficulty | What is done |
|---|---|---|
| Custom settings | PostgreSQL cannot list them | Names come from the texts, from functions' bodies, and from a `set_config` that notes them. A name that `EXECUTE` computes is an obstacle. |
| An extension's settings | They exist once its library is loaded. A comparison with PostgreSQL found this. | The library is loaded again. |
| Prepared statements | Preparing one again would hide a change of its columns, and the driver would misread them | Each is described before and after. One that differs is made to fail with PostgreSQL's own error, after which drivers prepare again. |
| `currval` | Nothing sets it without changing the sequence. `ALTER SEQUENCE` in a transaction that rolls back would, but waits for other sessions. | Stand-ins fall back on what the last backend drew. |
| Advisory locks | The count of each is hidden, and another session could take one meanwhile | They are counted by freeing them. All sessions are held before any leaves, and these come back before any runs. |
| `LISTEN` | A notification could pass meanwhile | Likewise |

Holding all at once can deadlock through the client: one session's transaction may end only after another has answered. So a fork tries in turns, of 0.1 s at first, with gaps between.
The server's list of processes says whether all are held, so a silent node needs no special case.

Two sessions that come back together both claim the database. The loser found its record gone, and was told that its branch had been discarded; it now looks again. That was found by reading, after a promise check had seen such errors.

One fault showed only under load. The door hands its own queries to the goroutine that reads the server, by a `Sync`. The answer could come before the write had given back its buffer, and a client then got a row with no description.

## Sessions that cannot leave

At first an open transaction or a temporary table refused the fork. A hidden fork had allowed both, and a suite that runs in the background can keep one transaction open throughout. Once dumps existed for other hosts, they served here too.

A dump by an exported snapshot would let the sessions run. But nothing says in which database a transaction committed between that snapshot and the cut, sequences are read as they are later, and a `TRUNCATE` shows in older snapshots.
So the doors hold every session between statements, from before the dump until after the cut, and the fork then checks that its turn has lasted.

## Other hosts

With the default changed, three old cases of removing a host failed: a prepared branch's forks could no longer leave its server. At 20,000 forks that is a collapse, and not a nuisance.

| Option | Against it |
|---|---|
| Place forks anywhere, and fetch at the first login | A dump that does not load would lock a branch out of its database, and each would go on needing the first host. |
| Copy before every fork that placement would move | A second or more for each step of a tree search |
| **Copy a sealed database, record that, and place only where it is** | Chosen. Where the copy fails, the branch stays, as it used to. |

`pg_restore` is not used. The script holds the branch's code, which must run behind the walls under a login that is already closed, and it names a role that differs between servers. `pg_dump` is lent the node's own connection, so it needs no password.

An independent test (a model's) found dumps that load without an error and differ: a child whose parent gained a column later has its columns in another order, and a constraint's function that writes does so again.
A list of such cases would never be complete. So the copy is now dumped too, and its rows, sequences and columns are compared with what was sent. Definitions are not, since PostgreSQL respells some on each load.

## Measured afterwards

With default settings and one row host, in turn with plain PostgreSQL on three quieter cores. Every run passed and failed the same number of tests as on PostgreSQL.

| Seconds; CPU seconds | Plain | Default | With a checkpoint every 1.5 s |
|---|---|---|---|
| Django | 11.1, 9.5; 5.9, 5.1 | 13.8, 12.4; 8.8, 8.0 | 16.6; 13.1 |
| Sequelize | 10.5, 11.3; 7.9, 8.5 | 13.7, 12.2; 10.9, 9.6 | 15.9; 14.1 |

None of those 18 checkpoints was refused. Their median was 0.08 s, and the slowest 0.72. From the CLI, on a database that was nearly empty, one that seals took about 40 ms, a later one 21 to 38, and the next login 55 to 70 ms more than usual.
A whole group against private copies (`scripts/bench-agent`) was not run again.

## What could not be carried

Independent tests (models') then found sessions and dumps that came out otherwise. Where there was a choice, the smaller promise won.

| Problem | Not done | Done |
|---|---|---|
| A prepared statement's literals were read again under later settings | Preparing each under the settings of its time. The server reports only the net change of five of them, and none of the rest. | The session stays, if it may have changed one since. Drivers set theirs at the login, before they prepare anything. |
| A statement whose table was away failed for good | Keeping it in the door until its next use, which means answering for the server within a pipeline, and finding each `EXECUTE` | Each is prepared once more before the session leaves, which stays if that fails. |
| `RESET ALL` lost `currval`, and `DISCARD SEQUENCES` kept it | A sequence of Tine's, drawn at each return, would show both and also any later draw. But programs that reset all sequences would find it. | The door replaces the two statements. |
| A dump changed citext's `=` into text's | Comparing `pg_depend`, which has one row however often a view uses an operator | The operators and functions in each stored tree are counted. |
| A dump changed the order of foreign keys' triggers | Refusing, since nearly every schema with two keys to one table is reordered | The triggers swap names after the load. |

## What stands in the way

- Shipping is a second or so for each database, which a lost host with hundreds of them multiplies. That was not measured.
- A fork is still refused while a statement runs for five seconds, or an open transaction holds a table exclusively, or a session that cannot leave meets a materialized view with rows.
- Read-only credentials cannot open a writable branch's real database, since no setting keeps a function from writing. A snapshot's is copied for each session, for that reason.
- On an attached main's server, databases stay hidden forks: each `DROP DATABASE` forces a checkpoint there, and a branch's unvetted code would run beside production. Shared generations would help only that case.
- With pgvector or PostGIS on main they stay hidden forks too. The template could have those, with all but their immutable functions closed.
- A reset waits only 0.1 s for a session's transaction, and then ends that session.
- What remains over PostgreSQL's time is presumably the door's hop, which was not profiled.
