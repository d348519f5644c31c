# The queue landed a winner that was checked with a rejected one

**Showed.** A winner landed though its check had passed only with the rows of one ahead, which was then turned away.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The merge of the one ahead into the trial had landed, but its caller heard "unavailable", which the queue took for "did not land".

**Fix.** After any error there, the trial is discarded and made again without that winner, in Go and in Python.

**Test.** `test/bugs/assorted/B-merge-queue-lands-a-winner-that-was-checked-with-a-rejected-one`

**Cost.** One more trial for each such error.

**What is left, or did not work.** My first version sorted errors into refusals and unknown outcomes. But a refusal can answer the retry of an attempt that had landed.
