# A cut gave up behind a writer that waited for a backup

**How it showed.** The case of a long backup failed now and then: a rebase ended with "waiting for the other writers of the branch".

**Found by.** A run of the whole suite.

**Cause.** A cut waits for the branch's writers for 5 s. If a put had come first, it was waiting for the thaw.

**Fix.** A cut that fails during a backup is taken again.

**Test.** `test/bugs/operating/D-calls-that-wait-for-a-long-backup-fail-and-then-take-effect`, whose puts now always come first.

**Cost.** None.
