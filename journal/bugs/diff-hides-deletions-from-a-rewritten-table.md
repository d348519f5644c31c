# A diff hid the deletions from a rewritten table

**Seen.** A fork deleted 99 of 100 rows and retyped a column. Its diff listed no deletion, and the dry run counted none, though the merge made them.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A rewrite copies the surviving rows to new side tables. The diff and the count read only those.

**Fix.** Such a table is compared with its base by value (`replaces` in `land/diff.go`). A merge's count includes the target's rows that a table which lands whole does not have (`countLost`). A large `TRUNCATE` is still listed as "all rows".

**Test.** The script, and `TestADiffAndADryRunCountTheRowsThatARewriteLoses`.

**Cost.** The diff and the merge each read both generations of the table once.

**Tried afterwards.** Diffs between siblings matched a model in random histories with rewrites, and so did one of a table that a refresh had copied, against the parent.
