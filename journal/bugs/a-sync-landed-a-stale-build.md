# A sync landed a stale build

**How it showed.** An edit was built and taken back. The sync sent the build, and `make` on main then kept it.

**Found by.** An independent review of the design (a model's).

**Cause.** A new time with the same contents was no change, so the source stayed older than the build.

**Fix.** A regular file's time is a change, and is sent with no bytes. It gives way if another client has changed the file, since the only way past a conflict would overwrite that.

**Test.** `test/bugs/files/B-make-keeps-a-stale-build-that-a-checkouts-sync-has-landed` and `TestAFileThatWasOnlyTouchedGivesWay`.

**Cost.** One op for each touched file, which a merge then counts as a write, as it does a mount's.
