# A read could return a sibling's bytes

**Showed.** A refused commit during a slow read gave bytes of a file that only another branch had.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The read filled only what its draft kept, the draft was dropped meanwhile, and the rest of a pooled buffer was returned as it was.

**Fix.** A read starts again if the draft has gone. Both kinds of mount also clear the buffer first.

**Test.** `test/bugs/files/A-failed-write-shows-a-siblings-bytes-to-a-reader`

**Cost.** Clearing each buffer.

**Tried afterwards.** About 9,500 direct reads, in both kinds of mount, of files that were being shortened and regrown while a sibling filled the buffers. None had a foreign byte. No commit was refused in this try.
