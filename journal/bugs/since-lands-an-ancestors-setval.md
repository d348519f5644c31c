# --since landed an ancestor's setval

- **Seen.** Main's sequence jumped to where a branch that was left out had set it.
- **Cause.** The sequences to move were read from every layer of the source.
- **Fix.** A table's sequence stays if only layers that are left out have set it, and the others have not written to that table.
- **Test.** `TestSinceLeavesOutAnAncestorsSetval`
- **Cost.** None. A sequence that no table owns still moves forward, since any row may have drawn from it.
