# What a fork can take of the server

Three ways in which forks could stop the production database that they share.

## Snapshots

Main's `CREATE INDEX CONCURRENTLY` waits for every older snapshot in the database. A fork that had read any table in an open `READ COMMITTED` transaction stalled it for up to ten minutes, although PostgreSQL
keeps no snapshot for such a session. The door runs simple queries by the extended protocol, and there the unnamed portal, with its snapshot, lasts until the next statement. Main's own clients had the same fault.

The door now closes that portal. It does so for a branch's extended statements too, once they have run to the end of a batch, where PostgreSQL would wait. Parking the transaction would have covered only those that have not written.

A snapshot that is really needed (`REPEATABLE READ`, a cursor, a long statement) cannot be hidden from the build: only vacuums and other builds are exempt. So that transaction gives way, as it does to DDL that waits for a table.
It gets 5 s of idleness or a minute of work instead of a second, because nobody queues behind a concurrent build.

## Memory

| Option | Against it |
|---|---|
| Judge the statement | `repeat`, `string_agg`, arrays and PL/pgSQL variables have no size until they run. |
| `ulimit -d` on the server | It is right, and exact, but it is the operator's to set, and binds main's sessions too. |
| `prlimit` on each backend, by `COPY … TO PROGRAM` | Exact for that process, but it runs a shell on the production server, and parallel workers are the postmaster's children, so they escape it. |
| `pg_log_backend_memory_contexts` | It writes only to the log. |
| **Read `/proc/PID/status` through `pg_read_file`** | Kept. It counts workers and what libraries allocate. |

It is asked only of statements that have run for 100 ms, and once a second of backends that have been held for a second, so short work pays nothing. The limit is on growth within one loan, since a pooled
backend's caches are other branches' doing. The session is ended and not canceled: PL/pgSQL can catch a cancel, and a cursor's memory would stay.

It is a watch, and no wall. A statement gets what it can touch in a tenth of a second beyond the limit, and the limit is for each session. A server that must never swap still wants `ulimit -d`.

## Connections

A node's two pools can grow to 128 connections, and PostgreSQL's default is 100 for everybody.

Dividing `max_connections` among the nodes gives a `pool_size` of 2 on a default server, leaves an idle node's share unused, and knows nothing of the application's own connections.
Instead a pool asks how many are free before it dials, and stops at a fifth (main's at a tenth). That needs no count of nodes. Four backends are always allowed, so that a node is never shut out by the others' idle ones.

That leaves clients who fill the server directly. Forks and merges already had standing connections on main's server. A row host's steward now keeps the same, and a node whose branches have backends keeps one to a scratch database.
Keeping those on every node for every host would undo the rule that an idle node has no connection to a host.

## A second reading

On a busy machine the pools filled a default server all the same. A server counts a connection only once it has logged in, and after a quarter of a second every waiting client dials out of turn,
so all saw the same free room. The question also took a connection of its own, and a timeout counted as room. `pre_auth_delay = 1` shows it every time: 59 backends and a full server.
Now a pool asks on its keeper's line, one question at a time, and counts each dial under way eight times, for the other nodes' that it cannot see. The same run ends at 41 backends, with 21 connections free.

A statement that took its memory in a parallel worker was ended with `53200`.
