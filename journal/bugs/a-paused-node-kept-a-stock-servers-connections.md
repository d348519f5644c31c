# A paused node kept a stock server's connections

**Showed.** With `max_connections = 100`, forty forks waited over 10 s at the next node once theirs was paused.

**Found by.** An independent test under load (a model's).

**Cause.** The server ends a silent node's backends only after 10 s. Until then the other pools found no room, and stayed at four.

**Fix.** A pool that finds no room ends the backends of each node that has been silent in the cluster for 2 s, provided that its own node hears most of the others. To lend it the reserve instead would have starved forks and merges just then.

**Test.** `test/bugs/scale/D-a-paused-node-keeps-a-stock-servers-connections-from-the-others`.

**Cost.** On a full server, a node that stalls for 2 s loses its open transactions.
