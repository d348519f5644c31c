# A read-only `EXPLAIN` escaped the limits

**Showed.** In a read-only transaction, an immutable function that looped and caught cancels ran for ever, with any amount of memory. Two such held up all others' `EXPLAIN`s of that kind. No release had it.

**Found by.** A second reading (a model's) of [the true `EXPLAIN`](../a-true-explain.md).

**Cause.** It plans on a connection of its own, which the door's watch over sessions does not see.

**Fix.** That connection has the limit on temporary files, and its process is ended once it is past the limit on memory or time.

**Test.** `TestAReadOnlyExplainKeepsToTheLimits`.

**A second reading** (a model's) found three more.

- The function could catch the session's own `statement_timeout`, and the client's cancel never reached it. So two held up the others until `statement_seconds`. The door now ends the process for either, as it does for code in a scratch database.
  One that has run for a sixtieth of `statement_seconds` also gives way if another waits. A connection for each would have needed no such rule, but could double a node's connections. `TestAReadOnlyExplainThatCatchesCancelsGivesWay` shows both.
- By reading: the process outlived a node that died. It now has `client_connection_check_interval`, as a pool's have.
- By reading: it was ended by its number alone, at every tick until it answered. After a failover that could be a stranger's on the new primary. It is now named by its start too, and ended once.
