# A diff of wide rows took a node past its memory

**Seen.** A diff of 300 rows of 1 MB took 1,182 MiB.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The limit counted rows, and each was held whole.

**Fix.** The first 16 MiB of rows are listed whole, and later ones are shortened as conflicts are. Past 48 MiB they are only counted. The server leaves out any one text over 16 MiB, so the node never reads it.

**Test.** `test/bugs/guards/C-diff-of-a-fork-with-wide-rows-takes-a-node-past-its-memory`.

**Cost.** A change has the new field `shortened`. The bound is for one diff, not for all that run at once.
