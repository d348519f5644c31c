# A connection made as the Go client's manual said waited on a frozen node

**How it showed.** A statement with no deadline waited for as long as its node was stopped.

**Found by.** An independent test of the clients (a model's), for Python. The Go client had the same fault.

**Cause.** The client gave only the doors' own addresses. A stopped process's kernel still answers TCP's probes, so no option in a URL can end the wait.

**Fix.** `Branch.Relay` runs the relay in the caller's process, and the manual's recipe uses it. `DatabaseURL` still names a node: programs pass it to other machines, and to processes that outlive them, and it has no way to fail.

**Test.** `TestTheGoClientsRelayLeavesAFrozenNode` in `test/operate`.

**Cost.** One more hop on loopback for those who use it.
