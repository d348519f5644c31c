# A statement that the relay had cut ran when its node woke

**How it showed.** A node was paused. Its client was cut off, found no row 14 seconds later, and repeated the `INSERT`. The node woke, and there were two.

**Found by.** The tester of the clients and connectors.

**Cause.** An idle session holds no backend, so the freeze did not end it. It ran what waited in its socket, although the client's end was behind it.

**Fix.** For a minute after the door has missed its watch for a second, a session asks the kernel whether its client has hung up before it handles each message. It does not always ask, since PostgreSQL runs a statement whose client has not waited. If the network also holds back the client's end, the statement can still run, as it would on PostgreSQL.

**Test.** `test/bugs/core/B-a-statement-that-the-relay-cut-runs-when-its-node-wakes`.

**Cost.** A system call for each message, during that minute.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
