# Open transactions took all of a stock server

**Showed.** With `max_connections` at 100, 67 open writes took every connection. Other rollouts' lone statements and logins waited 30 s and failed with `53300`.

**Found by.** An independent test (a model's).

**Cause.** The connections that are kept for brief work were counted from the pool's nominal size, 128. The server ran out long before.

**Fix.** Each dial notes how many backends the pool could have, and both the reserve and a branch's share are counted from that too. A lasting lease that was granted on an earlier reading goes back to the queue.
Nodes race for the same room, so a pool whose backends are all held may open two more from the server's margin. See [the design](../work-admitted-by-its-cost.md).

**Test.** `test/bugs/scale/C-open-transactions-*`, and `TestLastingLeasesLeaveAPartOfASmallServer`.

**Cost.** A stock server holds 50 open transactions through one node, where it held 67, and 38 through three, where it held 49. One branch gets about 45. A first share of two thirds refused a lone pool of 40 sessions (`D-forty-sessions-*`). A pool that the server bounds asks for its room once a second.
