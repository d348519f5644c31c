# A panic in one client's work ended the node

**How it showed.** Each of the door's nil pointers took every session, mount and Raft group of the node with it.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Only `net/http` recovered from a panic.

**Fix.** Package `mishap` contains one in a SQL session, a shared commit, a `COPY`'s notices, the loaders of kept answers, every RPC handler, a cut, a mirror's copy, a discard, and a blob's parallel reads and writes. The session's backend is killed, and the client is told that the outcome is open. Raft's loops and messages still stop the node.

**Test.** `test/bugs/sql/A-a-panic-in-one-clients-work-ends-only-that-client` and `TestAPanicFailsOnlyItsCall`

**Cost.** Nothing. A lock that the failed code held without `defer` stays held.

**Tried afterwards.** The script fails on 0.4.0. A panic in the router's question to each server, or the index's to each shard, was not contained, and now is (`TestAPanicAboutOne…`). An export runs in the command's own process. The index's other goroutines were left as they are.
