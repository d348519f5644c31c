# A choice of a key that nobody had written did not give way

**Showed.** A fork added a row, and its child edited it. The child merged into a sibling `--since` the fork, with theirs. The fork's own merge there was then a conflict, though a choice changes nothing.

**Found by.** [The promise check](../promise-checks.md#run-48).

**Cause.** A version has no writer if nobody has written its key, or only main has and long ago. Pruning asked for the fate of branch 0, heard that it was pruned, and made the choice forget what it had kept.

**Fix.** Such a version has no write to lose, so the choice remembers it. If the choice rejected a write of main's, that holds for as long as the chooser can be read.

**Test.** `merges/D-theirs-under-since-makes-the-ancestors-new-row-conflict`. The model in `branch/ancestry` now demands that a choice gives way. Its 2,000 histories still missed this, so `TestRandomHistoriesOfPreparedBranches` begins each with such a merge.
A scenario in `testdata/since` expected a join here, and now expects a plain landing of the same value.

**Cost.** None.
