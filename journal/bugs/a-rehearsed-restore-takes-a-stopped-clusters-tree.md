# A rehearsed restore takes a stopped cluster's tree

**How it showed.** A restore with a copy of the database, but the live tree, took that tree over. The live cluster could not use it again.

**Cause.** A tree that has been restored and one whose cluster is only stopped have the same owner record.

**Still open.** These fixes were weighed, and none was written.

- Refuse a store that has a blob newer than the backup. That misses a cluster which has only renamed or deleted since, and rests on clocks. It also refuses a good copy, since an upload can store its blob during the freeze.
- Let the old cluster take the store back. By then the restored one may have reclaimed its blobs.
- Date the owner record. This is the one to try: after the thaw, and before `tine backup` reports success, write the thaw's marker into each store's owner record. A copy from the freeze has an earlier one.
  `takeOver` then refuses a record at or past the backup's thaw. That number must reach every restored node through the manifest, and `owned` must leave it out of its comparison.
  It also refuses someone who has lost the database and the nodes, and has only the live tree. So it needs a way to take that tree on purpose, which does not exist yet.

Stand-ins have the same gap, even while the live cluster runs: their marks come from the cluster's secret, which a restore keeps.

**Test.** `test/bugs/operating/A-a-rehearsed-restore-takes-a-stopped-clusters-tree`
