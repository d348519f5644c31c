# XML bodies took a node past its memory

**Showed.** Twelve requests of 8 MB took over a gigabyte.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Every element was built before any was counted.

**Fix.** A body with over 100,000 elements is refused before it is decoded.

**Test.** `test/bugs/guards/C-xml-bodies-of-one-fork-take-a-node-past-its-memory`.

**Cost.** None.
