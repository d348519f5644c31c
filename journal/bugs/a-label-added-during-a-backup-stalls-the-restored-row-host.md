# A label that was added during a backup stalled the restored row host

**How it showed.** An enum got a label between the copies of main and of a host. After the restore the host never copied a table, and all its branches hung.

**Found by.** The tester of the operator's tools.

**Cause.** The host's type was ahead of main's, and cannot go back while branches have rows that use it.

**Fix.** A host follows no change of main's schema during a backup: it first passes an empty command through the manifest (`follow/alter.go`). The first version took that command's refusal for a failure, and no host ever joined.
A backup that an earlier release made with such a change in it still stalls its host.

**Test.** `test/bugs/operating/C-a-label-added-during-a-backup-stalls-the-restored-row-host`

**Cost.** A Raft write for each change of main's schema, on each host. From such a change until the end of a backup, or while the manifest has no quorum, hosts fall behind main.

**Tried afterwards.** A cluster with two row hosts was backed up in three orders of its servers. Meanwhile main added a label, a column and a table and dropped one, forks drew from their own and main's sequences, and a child first connected. After each restore all six forks inserted and were merged, with no key repeated. While a host stood at a change of main's schema, its fork went on reading, drawing keys and making tables.
