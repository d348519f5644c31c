# One fork's slow function held every scratch database

**Showed as:** nine slow defaults in one fork stopped a sibling's `CREATE TABLE`, and ran on after the discard.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** only `statement_timeout` bounded the user's code there, and a function can catch that. No branch had a share.

**Fix:** a branch runs code in one scratch database at a time on each node. The node terminates the server's process when the caller leaves, the branch is discarded or two minutes pass.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** a branch's concurrent schema changes that involve functions queue. Eight slow branches, or one on eight nodes, can still delay others by two minutes.
