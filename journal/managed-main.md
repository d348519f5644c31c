# A main with no superuser and no prepared transactions

## Merges with no prepared transaction

`max_prepared_transactions` is 0 by default, needs a restart, and some services do not offer it. So the coordinator
holds the merge's transaction open, and commits after the verdict. The manifest could already withdraw a verdict whose
transaction was rolled back. What was needed is a way for every node to agree on whether it was.

| Way | Why not, or why |
|---|---|
| End the backend, wait for its lock, and ask `pg_xact_status` | The first prototype. An id that no standby has heard of is given out again after a failover, and then "committed" is a stranger's answer: the files would be shown without the rows. Ending a backend that waits for its standby also shows rows that a failover can take back. |
| The merge writes a row while it stages; end the backend, and look for the row | Right after a failover, but it still ends a commit that waits. Looking first at `pg_stat_activity` leaves a race. |
| **Both sides insert one key: the coordinator "landed", with its `COMMIT`, and anyone else "not landed"** | The unique index is the arbiter. A commit that has begun is waited for, and one that has not can no longer succeed, so its backend is safe to end. The asker's own commit carries the answer to a standby. |

The verdict records which form the merge took, since a failover can change the setting. Prepared transactions stay where the
server has them: their ids are in the replicated log, and another node can finish them. With a held one, the death of the coordinator
after the verdict costs a retry. Each held merge also costs a new connection, because a commit keeps session state that `PREPARE` refuses.
