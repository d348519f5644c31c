# A merge whose caller times out starts afresh for ever

**How it showed.** In a run of the promise check, one refresh took 136 s. The recorder gives each call six seconds, and repeats it with the same request id. Some twenty calls timed out, on a busy machine.
With no fault, a merge that takes a patient caller 3.9 s had not landed after 40 calls of one second. Nothing is lost, and Tine's own clients set no timeout.

**Found by.** The second reader of the promise check.

**Cause.** An attempt runs under its request's context. So a caller that hangs up aborts it, and the repeat has no running attempt to follow.

**Fix.** None was tried: it was found too late. An attempt would have to outlive its caller for as long as repeats follow it, which changes what interrupting `tine merge` does.

**Test.** `test/bugs/core/C-a-merge-whose-caller-times-out-starts-afresh-for-ever`, which is marked as open.
