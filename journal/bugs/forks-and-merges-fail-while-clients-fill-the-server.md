# Forks and merges failed while clients filled the server

**Showed.** With clients holding every connection that `max_connections` allows, a merge failed after 30 s with "too many clients already".

**Found by.** The tester of the core, as what was left of [idle pools](idle-pools-keep-a-stock-server-full-for-ever.md).

**Cause.** A node opened the connections for its own work only when that work came, and closed them after half an hour out of use.

**Fix.** A node keeps one open for each kind of work that forks and merges need. Work that finds it busy and cannot open another is refused as unavailable, which clients retry.

**What failed.** The first two versions of the case passed without the fix: they filled the server between commands, and the node got a slot that a door gave up.
Having the doors leave some slots free was not built, since direct clients would take those.

**Not covered.** A change to the schema needs a connection to a scratch database. Row hosts keep none, since every node would hold them on every host.
A kept connection is still replaced once an hour, and after a restart of the server, and a client may then get its slot.

**Test.** `test/bugs/core/D-forks-and-merges-fail-while-clients-fill-the-server`

**Cost.** Up to five idle connections for each node, each pinged every five seconds.

**Tried afterwards.** Three nodes, with the server full for over a minute: eleven forks and merges at once, a refresh, a revert and a merge of a new table all succeeded.
