# `DROP DATABASE` through another node destroyed a database in use

**How it showed.** It succeeded without `FORCE`, while a session had an open transaction there.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door knew only its own sessions.

**Fix.** It asks the other nodes too, and `FORCE` ends their sessions. A node that does not answer in three seconds counts as having none.

**Test.** `test/bugs/assorted/A-drop-database-through-another-node-destroys-one-that-is-in-use`

**Cost.** A call to each node, and three seconds while one is frozen. The peers' protocol has a new method.

**Tried afterwards.** A stalled node broke it: see `drop-database-takes-a-silent-node-for-empty.md`. The script also passes on a row host.
