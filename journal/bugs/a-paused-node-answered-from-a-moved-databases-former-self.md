# A paused node answered from a moved database's former self

**Found by** an independent test (a model's). A node stood still while a branch moved between row hosts. It then answered a read of one of the branch's other databases from memory, without a write that had been acknowledged.

**Cause.** A door answers from memory under a promise of the branch's shard. A move fenced the branch there, which ends the promise, but left its other databases to reclaim, and let clients into the new ones at once.

**Fix.** Each move, a reset too, fences the databases that it discarded in their shards before it settles.

**Cost.** One Raft write for each such database, beside the branch's own.

**Test.** `operating/B-a-paused-node-answers-from-another-databases-former-self-after-a-move`.
