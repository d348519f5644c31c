# The Go queue rejected a winner whose caller gave up

**Showed.** A cancelled context gave `Rejected` and no error.

**Cause.** The check's error was taken for its verdict.

**Fix.** `Land` returns the context's error.

**Test.** `TestAQueueDoesNotRejectAWinnerWhoseCallerGaveUp`

**Cost.** None.
