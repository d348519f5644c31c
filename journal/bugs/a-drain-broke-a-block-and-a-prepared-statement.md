# A drain broke a DO block, and a prepared statement

**Showed.** It ended a session that was running a block. A statement with a parameter of the fork's own enum failed at every run afterwards.

**Found by.** Two independent tests (models').

**Cause.** The door had yet to ask whether the block had left anything in the session. And it held a statement to the old host's OIDs.

**Fix.** It asks before it moves the session, and takes the new host's OIDs for a user's types.

**Test.** `sql/D-a-drain-ends-a-session-that-is-running-a-do-block`, `sql/D-a-prepared-statement-with-a-forks-own-enum-fails-after-a-drain`.

**Cost.** None.
