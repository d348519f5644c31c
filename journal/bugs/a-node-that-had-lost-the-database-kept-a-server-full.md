# A node that had lost the database kept a server full

**How it showed.** With 100 connections on each server, one node was cut off from the databases. A fork's statement at another node then queued 7.9 s for a backend, until just after the server had ended the first node's.

**Found by.** The promise check, in run 85.

**Cause.** A pool that finds no room ends the backends of failed nodes, but only a silent node counted as one. This one was still heard, had sent its clients to the others, and could not close its connections. The server ends those after 10 s.

**Fix.** A node that stands aside for lack of the database counts too.

**Test.** `TestANodeThatAloneHasLostTheDatabaseIsTakenForFailed`. The run was not repeated.

**Cost.** Such a node may still reach a row host. If that host is full, the node's transactions there are ended.
