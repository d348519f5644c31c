# A file whose old name was in the way was at no real path for a moment

**How it showed.** With write-back held after its first step, a file that had moved below a directory of its own name was only under `.tine/`.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The old path must go before the new one can be made. Files that swap names, and logs that rotate, met the same gap.

**Fix.** Such a file first gets a copy in the root, `file.tine-moving-` and 16 digits, that only its owner can read (`attach/spare.go`). The ledger takes it for a path that main lacks, so the usual steps remove it, or keep it while the new path cannot be written.

**Test.** `test/bugs/operating/D-files-that-swap-names-leave-one-at-no-real-path-for-a-moment`, and `TestFilesThatTakeEachOthersNamesAreAlwaysAtSomeRealPath`.

**Cost.** Such a file is written twice, and readers of the tree can see the copy. Each round of write-back reads its paths from the index once more.

**What is left, or did not work.** Objects get no copy, since each new key could set off a bucket's notifications. Nor does a file if the root cannot be written, if its new path had already failed, or if its two names fall into different rounds. At first a name that was listed twice was taken for two that differ in case, and got a copy that it did not need.

**Tried afterwards.** The real tree ended equal to main, with no copy left, after 15 random swaps and moves with a hard link and kills of the node. So it did when a destination was busy, removed meanwhile, or changed outside and rescanned.
