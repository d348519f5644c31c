# --since landed an ancestor's setval

- **Seen.** Main's sequence jumped to where a branch that was left out had set it.
- **Cause.** The sequences to move were read from every layer of the source.
- **Fix.** A table's sequence stays if only layers that are left out have set it, and the others have not written to that table.
- **Test.** `TestSinceLeavesOutAnAncestorsSetval`
- **Cost.** None.

**Tried afterwards.** A sequence that no table owns moved all the same. It now stays unless the cuts that land say that their branches drew from it; the same test has both cases.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
