# A fork overwrote main's change that `--since` had left out

**How it showed.** A prepared branch landed a row. Its child took main, and merged into an older fork with `--since`, which left that row out. That fork then changed the row, and overwrote main's value with no conflict. Objects went the same way. 0.4.0 has it too.

**Found by.** The promise check, in run 22, as a `partial` breach. Its tester reduced it.

**Cause.** An ancestor that is left out whole got no receipt, and so no gap. But the fork did get a receipt for main, whose cut held the ancestor's landing. With the origin unknown, main's version counted as seen by its stamp.

**Fix.** If the writes of main's that such a merge brings hold some of that ancestor's, the target also gets a receipt for the ancestor that is all gap (`hiddenInMain` in `manifest/gap.go`).

**Test.** `test/bugs/merges/A-a-fork-overwrites-mains-change-that-since-left-out`. Tried too: an object, another row, a second merge of the child, and both branches discarded.

**Cost.** A later merge of the ancestor into that fork has two conflicts to settle where it had one. Receipts from before the fix are not mended.
