# A plain merge after --since with --combine lost the ancestor's change

**Showed.** A winner's column was joined alone. A plain merge of the winner then brought its ancestor, but not at that row, file or object. A refresh of the ancestor overwrote its change.

**Found by.** The tester of the core.

**Cause.** The target had received the winner's version, so the key was skipped. The ancestor's version lay under it, and its receipt had no gap. An exclusion, or a snapshot's declined version, hid it in the same way.

**Fix.** A merge reads each such ancestor that it brings (`manifest/buried.go`). Where that has a version which the target lacks, under one that the target has received and never seen, the key is a conflict.
If reclaim has taken the ancestor's cut after a join, the whole merge is.

**Not covered.** For rows, the upper version is not looked for among main's writes.

**Test.** The script of this name in `test/bugs/merges`, `TestAChangeThatIsLeftOutHidesNoAncestors`, and the model of `TestRandomTrees`, which now predicts that conflict.

**Cost.** That conflict. A gap has one more field.

**What was given up.** Refusing the whole merge. If the ancestor had itself taken the winner, no choice could then have landed its change.

**Tried afterwards.** It did not hold [once the winner had been reclaimed](a-reclaimed-winners-left-out-change-hides-its-ancestors.md).
