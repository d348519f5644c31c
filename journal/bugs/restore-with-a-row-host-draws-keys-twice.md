# A restore with a row host drew keys twice

**How it showed.** Main drew keys that a fork on the host already had.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The host's backup held blocks that main lent after its own, and the restore only forgot them.

**Fix.** Main's sequences are first moved past those blocks. A restored node waits for that before it opens its doors.

**Test.** `test/bugs/operating/B-restore-with-a-row-host-draws-keys-twice`

**Cost.** Up to 20 s at a restore if a host does not answer. Whoever writes straight to the database before then can still draw such a key.
