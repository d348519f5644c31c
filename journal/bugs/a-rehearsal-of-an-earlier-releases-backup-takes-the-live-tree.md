# A rehearsal of an earlier release's backup took the live tree

**How it showed.** A cluster of 0.4.0 was backed up and stopped. This release restored that backup on the live tree, and the live cluster was then refused.

**Found by.** A tester of the fix named under Cause.

**Cause.** The [sign on the live stores](a-rehearsed-restore-takes-a-stopped-clusters-tree.md) is left by the release that makes the backup.

**Fix.** Nothing tells such a copy from its original, so a restore refuses a tree or bucket with no owner record until the operator marks it as the copy. Stand-ins have no place for that mark, and [take a flag](an-earlier-releases-backup-is-restored-on-the-live-stand-ins.md).

**Test.** `TestBackupAndRestore`. The first case, which needs the program of 0.4.0, was run again by hand.

**Cost.** One more step in restoring a backup from before 0.5.0.

**Tried afterwards.** A backup of 0.4.0 was refused on the live tree and on an unmarked copy, and restored on the copy once that was marked. The live cluster then upgraded with its later file. A bucket was not tried.
