# Deleting a parent did not wait for its child's removal

**Showed.** A false `23503` while another transaction had deleted the last child and not yet committed.

**Found by.** The tester of the clients and connectors.

**Cause.** The check took no lock on the child.

**Fix.** It takes `KEY SHARE`, as PostgreSQL does, and looks again.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.

**Tried afterwards.** Deferred and `RESTRICT` keys, partitioned and keyless children, and two removers at once gave main's outcomes. Six sessions' load left no orphan and met no deadlock. A keyless child's uncommitted update makes it wait, where main refuses at once.
