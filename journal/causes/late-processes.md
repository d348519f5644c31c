# A process that is late, old or half alive

Raft and the commit protocol handled a process that dies. These came from one that pauses and goes on, returns with an old disk, or answers while its store does not, and from a request that outlives its caller's patience.

Each late actor needs a fence at the place where it would write, and each retry needs a reason why it will end. See [old disks](../lost-disks.md), [sick nodes](../sick-nodes.md) and [dead machines](../dead-machines.md).

- [A batch said that a table was missing after the database crashed](../bugs/a-batch-says-that-a-table-is-missing-after-the-database-crashes.md)
- [A cancel through the relay was lost once a node had come back](../bugs/a-cancel-through-the-relay-was-lost.md)
- [A control call waited for a node that had been cut off](../bugs/a-control-call-waits-for-a-node-that-was-cut-off.md)
- [A late check cleared the mark of a failed write-back](../bugs/a-late-check-clears-the-mark-of-a-write-that-failed.md)
- [A merge landed that could not be reverted](../bugs/a-merge-lands-that-cannot-be-reverted.md)
- [A merge starved beside an engineer who kept committing](../bugs/a-merge-starves-beside-an-engineer-who-keeps-committing.md)
- [A merge that was refused as `owned` landed later](../bugs/a-merge-that-was-refused-as-owned-lands-later.md)
- [A merge whose caller times out starts afresh for ever](../bugs/a-merge-whose-caller-times-out-starts-afresh-for-ever.md)
- [A new fork met a dead connection after the database had restarted](../bugs/a-new-fork-meets-a-dead-connection-after-the-database-restarts.md)
- [A node that was killed after the others were removed never started](../bugs/a-node-killed-after-the-others-were-removed-never-started.md)
- [A node that loses the database held up forks for five seconds](../bugs/a-node-that-loses-the-database-holds-up-forks-for-five-seconds.md)
- [A node that is down while its peers are replaced never rejoins (open)](../bugs/a-node-that-was-down-while-its-peers-were-replaced.md)
- [A node whose peers were replaced never rejoined](../bugs/a-node-whose-peers-were-replaced-never-rejoined.md)
- [A put that its client had repeated landed again when its node woke](../bugs/a-put-that-was-repeated-landed-again.md)
- [A removal stalled if another node had just stopped](../bugs/a-removal-stalled-if-another-node-had-just-stopped.md)
- [A stand-in wrote a large blob after it had closed its disk](../bugs/a-stand-in-writes-a-large-blob-after-it-has-closed.md)
- [A statement that the relay had cut ran when its node woke](../bugs/a-statement-that-the-relay-cut-ran-later.md)
- [`DROP DATABASE` took a silent node for empty](../bugs/drop-database-takes-a-silent-node-for-empty.md)
- [`DROP DATABASE` through another node destroyed a database in use](../bugs/drop-database-through-another-node-destroys-one-that-is-in-use.md)
- [A dropped database was read without its writes](../bugs/dropped-database-is-read-without-its-writes-through-a-paused-node.md)
- [The first node of a grown cluster never rejoined with an empty disk](../bugs/first-node-of-a-grown-cluster-never-rejoins-with-an-empty-disk.md)
- [The last check blames a merge for an engineer's TRUNCATE](../bugs/last-check-blames-a-merge-for-an-engineers-truncate.md)
- [A machine restored with its memory passed the witness](../bugs/machine-restored-with-its-memory-passes-the-witness.md)
- [A merge was acknowledged though its rows had been rolled back](../bugs/merge-is-acknowledged-though-its-rows-were-rolled-back.md)
- [A merge that added a foreign key deadlocked main's updates](../bugs/merge-that-adds-a-foreign-key-deadlocks-mains-one-row-update.md)
- [A merge that brought code failed an engineer's GRANT](../bugs/merge-that-brings-code-fails-an-engineers-grant.md)
- [A node whose tree hung never stood aside](../bugs/node-whose-tree-hangs-never-stands-aside.md)
- [Nodes that were put back by a moment lost an object and said nothing](../bugs/nodes-put-back-by-a-moment-lose-an-object-and-say-nothing.md)
- [Nodes that were put back in time showed one fork another's rows](../bugs/nodes-put-back-in-time-show-one-fork-anothers-rows.md)
- [One silent stand-in took healthy nodes out of service](../bugs/one-silent-stand-in-takes-healthy-nodes-out-of-service.md)
- [One slow call failed every branch's file writes](../bugs/one-slow-call-on-the-file-door-fails-every-branchs-writes.md)
- [The only node refused its own disk after a database error at its start](../bugs/only-node-refuses-its-own-disk-after-a-database-error-at-start.md)
- [An overtaken merge waits to drop a table that main has just made](../bugs/overtaken-merge-waits-to-drop-a-table-that-main-has-just-made.md)
- [A paused coordinator kept main's rows locked for twelve seconds](../bugs/paused-coordinator-keeps-mains-rows-locked-for-twelve-seconds.md)
- [A relayed client waited over three seconds for a paused node](../bugs/relayed-client-waits-over-three-seconds-for-a-paused-node.md)
- [A repeated merge said that nothing had changed, after it had landed](../bugs/repeated-merge-says-nothing-changed-after-it-landed.md)
- [A slow merge started again for as long as main was written](../bugs/slow-merge-starts-again-for-as-long-as-main-is-written.md)
- [The stand-in database stayed down after its primary's disk filled](../bugs/stand-in-database-stays-down-after-its-primarys-disk-fills.md)
- [A standby's outage leaked a connection every five seconds](../bugs/standby-outage-leaks-a-connection-every-five-seconds.md)
- [The first sandbox's end took every branch's relay](../bugs/the-first-sandboxs-end-took-the-relay.md)
- [An upgrade after an interrupted merge never started](../bugs/upgrade-after-an-interrupted-merge-never-starts.md)
- [An upgrade of functions never started while a merge was prepared](../bugs/upgrade-never-starts-while-a-merge-is-prepared.md)
- [Waits on an overloaded machine in runs 16 and 17](../bugs/waits-on-an-overloaded-machine-in-runs-16-and-17.md)
- [A writer on main missed a row whose key a merge changed](../bugs/writer-on-main-misses-a-row-whose-key-a-merge-changes.md)
