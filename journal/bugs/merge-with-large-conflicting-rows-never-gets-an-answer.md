# A merge with large conflicting rows never got an answer

**Showed.** Each try ended with "the outcome is not known yet".

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A report held three whole rows for each conflict, and travels in one entry of the manifest's log. The manifest retried an entry that was over its limit until the call timed out.

**Fix.** The first 4 MiB of conflicts are reported whole. The rest have their long values cut off, and say so in `shortened`. An entry that is too large fails at once.

**Test.** `test/bugs/core/C-merge-with-large-conflicting-rows-never-gets-an-answer`, and `TestAConflictIsShortenedOnlyIfItLacksRoom`.

**Cost.** A report of 4 to 32 MiB used to be whole.

**Tried afterwards.** Thirty conflicts of about two megabytes, with multi-byte and escaped text, gave a valid report of 5.6 MB. Choices by the ids of shortened conflicts landed.
