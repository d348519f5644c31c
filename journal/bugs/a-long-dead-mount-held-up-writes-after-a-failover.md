# A long-dead mount held up writes after a failover

**Showed.** A sandbox died with its mount. When the shard's leader changed, at any later time, the next write to that branch waited 10 s.

**Found by.** An independent test under load (a model's).

**Cause.** A lease stayed in the log until a write recalled it, and a new leader must give every holder a whole term.

**Fix.** With each round of reclaim, the leader ends the leases of holders whose terms have run out. That also starts a new leader's count. A holder checks its lease on edits as it does the other, since its clock may have stood still.

**Test.** `test/bugs/files/D-a-long-dead-mount-holds-up-writes-for-eight-seconds-after-a-node-fails`.

**Cost.** A shard that has leases reads its branches' records every two seconds.
