# A put that its client had repeated landed again when its node woke

**How it showed.** With a node paused, boto3 repeated its empty puts elsewhere, and deleted them. When the node woke, up to 13 of 64 came back.

**Found by.** The tester of the clients and connectors.

**Cause.** The request and the end of its connection both waited in the socket. `net/http` noticed the end in the background, which raced the commit.

**Fix.** A write asks the kernel whether its client has hung up, just before it commits. A node that is paused between that and the commit can still land a write whose client got no answer, as S3 can.

**Test.** `test/bugs/core/B-a-put-that-boto3-repeated-lands-again-when-its-node-wakes`. Without the fix it fails in most runs, not all.

**Cost.** One system call for each write of an object.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.

**Open case.** `test/bugs/core/B-a-put-that-the-network-held-back-lands-after-its-repeat`. It holds back boto3's first attempt and delivers it later. A pause just before the commit leaves the same gap, and has no fault point.
