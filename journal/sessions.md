# A branch's sessions

## The problem

A fork's `pg_stat_activity` showed only the session that asked, since all branches share one role and the server's rows would have shown them all. An application's test of two racing
transactions waited for ever to see the other one, and a runner that ends a test database's sessions ended none and then could not drop it. Both pass on PostgreSQL.

The server cannot answer. An idle session has no process, a busy one has a different one in each transaction, its text there is the rewritten one, and its row and table locks are advisory locks on hashes.

## Options

| Option | Against it |
|---|---|
| Tag each backend with its branch, and filter the server's view | It misses every idle session, which is what a teardown looks for. |
| Keep a table of sessions | Two writes for each statement of every rollout, and a repeatable read would not see it change. |
| Let the running statement ask its door, by a notice | No answer can come back: a table is hidden by the snapshot, and a sequence holds eight bytes. |
| **The door asks all nodes before the statement, and passes the result in a setting** | Kept. A statement that does not look pays two uncontended locks and two readings of the clock. |

Each node asks the server about the backends that its own sessions hold, and then checks that they still hold them. Joining in the statement itself would have shown the waits of whichever branch borrowed the backend next.

A view or function that looks is found out by failing once, as a new `EXECUTE` text is. Marking the whole schema, as for `pg_database`, would have made every write of every sibling ask every node, once one function named the view.

The price is that the picture is from the statement's start. A loop in a `DO` block would never see a change, so a look after a sleep is refused.

Signals go the other way as notices. The door acts on one before it relays the result, and checks the branch itself, so a forged notice can do no more than the function.

## Locks

A wait on one of the branch's own advisory keys is told by the key's top 16 bits, and one on a table by computing the tables' keys. Any other is a row's. So one wait for a row in 32,768 shows as `advisory`.
A resting session's advisory locks are with the keeper, so the door lists them, and blockers are matched by key.

The keys that the client gave are still refused: the server has only a hash, and a transaction's locks are not announced to the door.

## A second reading

Of 120 writers that were terminated in a loop of commits, 28 got `57P01` for a commit that had happened. On PostgreSQL none did. The door had dropped the backend at once, with the commit sent.
It now cancels, which never stops a commit, and ends the session after the answer. Waiting a fixed time instead would have let a short `pg_sleep` succeed.

A poll for `mode = 'AccessExclusiveLock' AND granted` found nothing, for ever. Held table locks are now told from their keys. A stronger mode holds the weaker ones' keys, so only the strongest is certain.
`objsubid = 2` silently matched nothing, and is refused with the other parts of a key.

A sibling saw and signalled none of the branch's sessions. A cancel does not stop a deferred trigger in a commit, as it would on PostgreSQL.

## Locks that cannot be listed

`count(*) FROM pg_locks WHERE mode = 'AccessExclusiveLock'` said 0 beside an open `ALTER TABLE`. The server holds no lock for a branch's indexes, views or schema changes, and `FOR UPDATE` takes the key of a writer.

| Option | Against it |
|---|---|
| Work out PostgreSQL's locks from each statement | They depend on the plan, on foreign keys and on what functions run. It would be a guess. |
| Refuse by the query's text, unless it asks for waits or advisory locks | It needs an evaluator of conditions, and knows nothing of parameters, joins or idle sessions. |
| **Add a marked row for each kind of lock that may be missing, and fail if one passes the query's conditions** | Kept. PostgreSQL evaluates the conditions. |

On the optional side of an outer join the check is in `ON`, since a marked row that matched would hide a row of nulls. Where there is no condition to put it in, every marked row fails the query.
A held `RowExclusiveLock` is no longer listed, since it may have been a `FOR UPDATE`.

## A slow commit

After its second of grace a terminated session was cut off, while its commit was spared and landed. PostgreSQL either aborts a commit, as in a deferred trigger, or reports it before it ends.
Now a session that may be committing is never cut off. Its process is terminated, by the function that spares a commit, and the door passes on what the server says.
Only after 20 s, as when a standby is lost, does the door give up, and it then says that the outcome is unknown.
