# Long names stopped all write-back

**Showed.** A merge landed eight files with 36 hard links each, in a deep directory. Nothing was written back after that, for good.

**Found by.** An independent test (a model's).

**Cause.** Each name's entry lists all the others. A step of 256 paths commits those entries as intents, which came to more than one commit may hold, at every attempt.

**Fix.** A step of write-back or of a rescan that is too large is done by halves.

**Test.** `test/bugs/operating/C-a-merge-of-files-with-many-long-names-stops-all-write-back-for-good`.

**Cost.** None for a step that fits.
