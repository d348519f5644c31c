# A flush after a crash acknowledged a lost commit

**Showed.** A procedure on main committed with `synchronous_commit` off. The node was paused while PostgreSQL crashed and restarted. The client then heard `CALL`, and the row was gone.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** The door makes such a commit durable by another, on its own connection. That succeeded on the restarted server, whose timeline was the same.

**Fix.** After that flush the door asks whether the process that committed still lives, by its number and its start. None outlives a crash. If it is gone, the client is told that the outcome is unknown.

**Not chosen.** `pg_postmaster_start_time()` stays the same when a backend's crash restarts the rest. The session's own connection may be in the middle of a batch, or under a role that cannot write.

**Test.** `sql/A-a-procedures-commit-is-acknowledged-by-a-flush-that-follows-a-crash`

**Cost.** One more query after each such flush. An ordinary commit has none.
