# A path that waited its turn counted as diverged

**Found by** `TestAttachWorkDetach`, which failed once on a busy machine: nothing was pending, and `status` listed a diverged path. Its log was not kept, so the cause is inferred. It is the one way found by reading, and a new assertion shows it.

**Cause.** A renamed file stays at its old path until the new one is written. If that write was slow, the old path got the mark of a failure. For up to three seconds after the write, `status` then showed no work left and one path diverged.

**Fix.** The old path is only due, unless the new one has itself failed.

**Test.** `TestContentsStayWhileTheirLongWriteLasts`.
