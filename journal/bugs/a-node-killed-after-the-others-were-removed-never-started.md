# A node that was killed after the others were removed never started

**How it showed.** Two of three nodes were removed. The last was later killed, and then waited for ever for those two to vouch for its disk.

**Found by.** The tester of the operator's tools.

**Cause.** A node's state has no write-ahead log, so after a crash its registry of nodes was that of the last flush. The log that brings it up to date is replayed only after the node has been vouched for.

**Fix.** The state is flushed whenever the registry or its voters change, before the change is acknowledged.

**Test.** `test/bugs/operating/A-a-node-that-is-killed-after-the-others-were-removed-never-starts`, and `C-a-node-that-is-killed-after-its-peers-were-replaced-never-rejoins`.

**Cost.** A flush for each such change. They come only when nodes join, leave, fail or move.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
