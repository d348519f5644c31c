# A rehearsed restore takes a stopped cluster's tree

**How it showed.** A restore with a copy of the database, but the live tree, took that tree over. The live cluster could not use it again.

**Cause.** A tree that has been restored and one whose cluster is only stopped have the same owner record.

**Still open.** No fix was tried. The record could carry a count that each backup raises, so that a store which is newer than the backup is refused.

**Test.** `test/bugs/operating/A-a-rehearsed-restore-takes-a-stopped-clusters-tree`
