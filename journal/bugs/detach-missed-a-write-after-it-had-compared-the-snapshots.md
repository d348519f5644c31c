# A detach missed a write after it had compared the snapshots

**Showed.** Main deleted an object just before a detach froze it. The detach discarded the snapshot that had the only copy.

**Found by.** An independent test of the operator's tools (a model's), by reading.

**Cause.** A comparison needs a cut of main, so it comes before the freeze, and nothing covered the time between.

**Fix.** Once main is frozen, the detach stops if it has snapshots and main's files or objects have been written since the comparisons began. Rows are never frozen, so a write of one there counts as following the detach.

**Test.** `test/bugs/operating/A-detach-discards-what-main-removed-after-its-snapshots-were-compared`.

**Cost.** None.
