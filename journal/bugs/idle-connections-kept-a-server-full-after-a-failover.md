# Idle connections kept a server full after a failover

**Showed.** With `max_connections = 100`, main's SQL waited 20 s after the primary was paused, against the promised 15 s.

**Found by.** An independent run of the promise check (a model's).

**Cause.** The work that had queued filled the nodes' own pools at once. Those kept 70 of the 100 connections, 66 of them idle, so a door that had no backend for main could get none.

**Fix.** On a crowded server each node closes all but one idle connection of each of its own pools. See [the trace](../recovery-waits.md).

**Test.** `test/bugs/scale/D-idle-connections-of-the-nodes-keep-a-full-server-full`.

**Cost.** Two small queries a second from a node that has spare connections. On a crowded server, a burst of merges connects anew.
