# A merge into a fresh fork on a row host missed conflicts

- **Seen.** A winner landed in a trial over a write of main's that the host had not followed yet, and the trial then overwrote it on main.
- **Cause.** A merge brought only its source to the target's home. A branch's first connection waits for what it inherits, and a merge did not. The schema that it read too early was also cached under the cut's marker.
- **Fix.** `Router.Stage` calls `Reach` on the target before it reads anything, and the coordinator does the same before it queues.
- **Test.** `test/bugs/merges/A-merge-into-a-fresh-fork-on-a-row-host-misses-conflicts`
- **Cost.** A merge into a fresh fork on a row host waits for the host, as a first connection does.

**Found by.** The search of 0.4.0 that made the list of known bugs.
