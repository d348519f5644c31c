# The Go queue rejected a winner whose caller gave up

**Showed.** A cancelled context gave `Rejected` and no error.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The check's error was taken for its verdict.

**Fix.** `Land` returns the context's error.

**Test.** `TestAQueueDoesNotRejectAWinnerWhoseCallerGaveUp`

**Cost.** None.
