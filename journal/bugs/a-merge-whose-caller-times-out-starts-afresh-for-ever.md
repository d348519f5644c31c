# A merge whose caller times out starts afresh for ever

**How it showed.** In a run of the promise check, one refresh took 136 s. The recorder gives each call six seconds, and repeats it with the same request id. Some twenty calls timed out, on a busy machine.
With no fault, a merge that takes a patient caller 3.9 s had not landed after 40 calls of one second. Nothing is lost, and Tine's own clients set no timeout.

**Found by.** The second reader of the promise check.

**Cause.** An attempt runs under its request's context. So a caller that hangs up aborts it, and the repeat has no running attempt to follow.

**Fix.** An attempt outlives its caller by three seconds, and for as long after that as a repeat, on any node, says that it is waiting (`merge/callers.go`).
It is decided only while somebody waits, so interrupting `tine merge` still lands nothing. On a node that is out of service it ends with its caller, or repeats would keep alive an attempt that cannot finish.

**What is left.** The copy of a source to its target's server comes before the attempt is recorded, so it still ends with its caller. So does an attempt whose repeats come over three seconds apart.

**Test.** `test/bugs/core/C-a-merge-whose-caller-times-out-starts-afresh-for-ever`. `TestAMergeThatNobodyWaitsForDoesNotLand` guards what must not change.

**Cost.** An interrupted merge keeps its locks and its turn for up to three seconds more. Nodes have one more call between them.

**Tried afterwards.** On three nodes, with merges of 200,000 rows: Ctrl-C at three points landed nothing and left no prepared transaction, and a new merge or a discard straight afterwards worked. The coordinator was paused, stopped and killed while hasty repeats went to the other nodes. Each merge landed once, in 9 to 11 s against a patient caller's 6. The queue, and a coordinator that is cut off but running, were not tried.
