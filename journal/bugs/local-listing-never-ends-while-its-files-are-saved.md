# A local mount's listing never ended while its files were saved

**Showed.** Four files gave 20,000 entries.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Each rename gave the name a new place, after the reader's.

**Fix.** A name that is replaced keeps its place, and a new one goes before all others.

**Test.** `test/bugs/files/C-local-listing-never-ends-while-its-files-are-saved`

**Cost.** None.
