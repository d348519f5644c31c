# An earlier release's backup was restored on the live stand-ins

**Showed.** A cluster of 0.4.0 was backed up, and stored another object. This release restored the backup on the same stand-ins and served, so its reclaim was free to delete that object's blob.

**Found by.** Whoever fixed [the same for a tree](a-rehearsal-of-an-earlier-releases-backup-takes-the-live-tree.md), by reading.

**Cause.** The mark that tells a live set from its copy is left by the release that makes the backup.

**Fix.** A backup now says that it leaves that mark. One that does not is restored on stand-ins only with `--standins-copied`.
Even then a set is refused if it is in use and a cluster of this release has claimed it, since the true copy is older than any claim.

**Not done.** Telling the two apart by their blobs' dates. That misses a cluster which has stored nothing since, and rests on clocks.

**Test.** The script of this name in `test/bugs/operating`. `A-a-backup-of-0-2-0-is-restored-without-its-row-hosts` now passes the flag.

**Cost.** One more flag in restoring a backup from before 0.5.0. If it is passed for the live set of a cluster that still runs 0.4.0, nothing notices.
