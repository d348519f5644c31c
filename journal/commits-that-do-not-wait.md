# Commits that do not wait

PostgreSQL reads `synchronous_commit` as it writes the commit record. Deferred triggers and held cursors run inside the commit, after anything that the door can send, and any code can turn the setting off.
The door first guessed where such code might run, from a list of main's functions that is up to ten seconds old, and followed those commits with a durable one. Each guess missed a case.

| Option | Result |
|---|---|
| Guess more widely | A patch for the three known cases was written and withdrawn. No list can have the trigger that a direct client made a moment ago. |
| After each commit, compare the flushed position of the log with the inserted one | Not built. No function gives the position of a session's own commit. So any other writer makes the test fail, and on a busy server nearly every commit would wait for a second sync. It says nothing of standbys either. |
| `SET CONSTRAINTS ALL IMMEDIATE`, and then turn the setting on | Not built. A check that a deferred trigger causes would then run at the end of that trigger's statement, and valid transactions would fail. It misses held cursors. |
| A deferred trigger of Tine's | Not built. It needs a write, and those that other triggers queue come after it. |
| **A held cursor of Tine's** | Chosen. |

`CommitTransaction` fires deferred triggers until none is left, then fills held cursors, and repeats both while it has filled any. So a held cursor, the **lookout**, runs after all the user's code unless the transaction has made another.
It says so only if it is the only one and the setting is on. In any other event, even if a trigger has closed it, the door hears nothing and commits a marker before it answers.

It speaks by a notice. Fetching its row would cost a round trip, or else put a second error in the server's log whenever a statement had failed. A session of main may have a role that can call no function of Tine's, so the notice is the parser's, for a name that is too long.

A `SELECT` from a view can write too. So a transaction of main that seems only to read is asked, in the same batch, whether it has a transaction id or a new held cursor.
A procedure's own commits can have neither, and are still always followed by a marker.

All of a branch's code passes the translator. So there only a transaction that ran some, or that changed its session, has a lookout, and only one that ran some is asked whether it wrote. A direct write has none.
