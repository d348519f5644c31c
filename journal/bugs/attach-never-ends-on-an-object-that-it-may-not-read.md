# Attach never ended on an object that it may not read

**How it showed.** It printed the same count for ever.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Every error was tried again.

**Fix.** A denied path, or one too large to index, ends the attach with its name. Run again, it goes on from there.

**Test.** `test/bugs/operating/C-attach-never-ends-on-an-object-that-it-may-not-read`; `TestFileTooLargeToIndexEndsTheAttach`

**Cost.** The dry run still asks for no headers, so it does not find such an object.
