# After two resets, SQLite showed and committed the other snapshot's rows

**How it showed.** Two connections in WAL mode stayed open in a default mount, through resets to two snapshots with empty logs. One kept the first snapshot's rows.

**Found by.** An independent test of the mounts (a model's).

**Cause.** [Emptying the index](sqlite-forgot-commits-that-the-snapshot-had.md) brought it in. A connection keeps its cache while the index's header is as it last saw it, and every empty log gives the same header.

**Fix.** Once the index is rebuilt, the mount gives its header a random counter, before it grants a read lock. See [SQLite across a reset](../sqlite-across-a-reset.md).

**Tests.** `test/bugs/files/A-after-two-resets-an-sqlite-connection-*`

**Cost.** The index's pages are dropped four more times after a reset.
