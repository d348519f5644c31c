# A rehearsed restore took a stopped cluster's tree

**How it showed.** A restore with a copy of the database, but the live tree, took that tree over. The live cluster could not use it again.
On live stand-ins it started even while the live cluster ran.

**Found by.** Those who fixed and tested the owner record of each store.

**Cause.** A tree that has been restored and one whose cluster is only stopped had the same owner record. Stand-ins' marks come from the cluster's secret, which a restore keeps.

**Fix.** After the thaw, and before `tine backup` reports success, each live store gets a sign that its copy lacks: `.tine/thawed` with the database's marker, or in stand-ins a mark named by the backup.
A restore looks for it before it changes anything. A store that another restore or an upgrade has taken since the backup is refused by its owner record.
Someone who has only the live tree removes the sign.

**Not done.**

- Refusing a store that has a blob newer than the backup. That misses a cluster which has only renamed or deleted since, and rests on clocks.
- Letting the old cluster take the store back. By then the restored one may have reclaimed its blobs.
- Having a restored cluster write a fresh marker at each start. One that restarts during a later backup would spoil that backup's copy.
- Refusing stand-ins that hold no blob. They have nothing to lose, and a cluster with only rows is restored on them. Two clusters that both go on using such a set still delete each other's blobs.
  Real stores have no such gap.

**Test.** `test/bugs/operating/A-a-rehearsed-restore-takes-a-stopped-clusters-tree`; `test/bugs/operating/A-a-rehearsed-restore-takes-the-live-stand-ins`; `TestBackupAndRestore`; `TestRestoredClusterTakesOnlyAStoreThatNobodyDefends`

**Cost.** A backup fails if the tree or the bucket cannot be written. Stand-ins keep a mark for each backup. A restore that fails after taking a store needs a fresh copy of it.

**Tried afterwards.** Four restores in a row on three nodes held, with a real tree and stand-ins for objects, also when the first was made by 0.4.0. The live tree was refused, and taken once its sign was removed. It did not hold for a backup by 0.4.0, which leaves no sign: a rehearsal took the tree of a stopped cluster that had not yet been upgraded. After the upgrade it was refused.
