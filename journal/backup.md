# Backing up Tine's own state

## The problem

The manifest and the index point into the user's stores: at blobs, at row versions, at transaction ids. Reclaim deletes what nothing points at within seconds. A copy of
Tine's state alone is stale almost at once, and restoring it beside newer stores would hand out branch ids whose rows and fences are already there.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Copy each group as it runs | The groups are from different instants, and their blobs are soon gone. |
| Let a backup pin what it points at | Storage grows for as long as a backup is kept. Main's rows move on in any case, so a restore would show later merges in one store and not in the others. |
| Stop the nodes and copy their directories | An outage, and every node's disk in place of one file |
| Freeze the groups while the stores are backed up | Forks, merges, and file and object writes wait for as long as the stores' snapshots take. |

A frozen cluster looks to the stores like one whose nodes have all crashed. Every protocol already survives that, so the backup needed no change in any of them. The freeze lives in the leaders'
memory, lapses after five seconds without renewal, and the last step fails unless each leader held it throughout.

## Guards

A cut marker is committed just inside each end of the freeze. A restore accepts only a database that has the first and has not reached the second.

The first version asked whether the database held the second marker itself. The end-to-end test showed that to be wrong: once a restored cluster has run, its database has used that marker's id for another
snapshot, so the same file was accepted again on a database that had moved on. The check is now for any marker with that id or a later one.

Thinking through the loss of Tine's state with no backup showed a second hole. A cluster founded afresh accepted the old database, where its branch 2 would have read the old branch 2's rows. The database now
records its owner, and `tine abandon` is the way to give it up.

Nothing checks that the tree and the bucket are from the freeze. A missing blob is an error when read.
