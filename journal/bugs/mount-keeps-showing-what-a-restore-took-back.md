# A mount kept showing what a restore took back

**How it showed.** Half a minute after the restore it still gave the later contents.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The restored shard renewed its lease, and had no reason to tell it of a change.

**Fix.** Every call of a client that caches names the cluster that it opened, whose number a restore changes. The door answers any other as for a discarded branch, so the mount gives `ESTALE`.

**Test.** `test/bugs/operating/B-mount-keeps-showing-what-a-restore-took-back`

**Cost.** Branches must be mounted again after a restore. A field in each request of the file door.

**Tried afterwards.** A local mount answered `ESTALE`, and `tine sync` and `tine unmount` reported what was lost. The restored branch is still owned by that mount, so the manual now says to run `tine release`.
