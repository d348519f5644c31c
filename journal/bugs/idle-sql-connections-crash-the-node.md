# Idle connections crashed a node

**Showed.** Clients took every descriptor, and the node panicked when its journal needed a new file.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The doors accepted without bound.

**Fix.** The doors and the control API share one count of connections (`socket.Room`), which leaves 2,048 descriptors, or half the limit, to the node. Past it, SQL clients get 53300 and others are hung up on.

**Test.** `test/bugs/scale/C-idle-sql-connections-crash-the-node`.

**Cost.** A node takes that many fewer connections. A relay takes a full node for one that turns clients away, and moves its clients if another answers.

**Tried afterwards.** With a limit of 1,000 files, each of one node's four client ports was filled twice over. It kept 500 connections, or 625 on the control port, had all its room back each time, and forks went on.
