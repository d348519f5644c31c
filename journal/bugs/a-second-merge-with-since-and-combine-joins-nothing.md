# A second merge with --since and --combine joined nothing

**Showed.** A fork landed its own column of a row with `--since --combine`, without its ancestor's. It then changed a third column, and the same command refused the row: "no base in common". Files and objects did the same.

**Found by.** The tester of the core.

**Cause.** The first join records the key as a gap of the target's, so that a refresh cannot overwrite the ancestor's change. A version in a gap was no base.

**Fix.** The gap says whether its merge had no exclusion and no choice. If so, its versions are a base for a merge with `--combine` and the same `--since` (`Merge.BarsJoins`). That merge leaves a gap of its own.

**Test.** The script of this name in `test/bugs/merges`, `TestSinceJoinsAgain` and `TestSinceJoinsNothingOnTopOfAnExclusion`.

**Cost.** A gap has one more field.

**What was given up.** After a merge that also had an exclusion or a choice, the key is still a conflict. A gap does not say which of its keys were joined, and from a version that was left out only half of a change would land.

**Tried afterwards.** Between the two merges, with a row, a file and an object: the source undid its first change, the target undid it, the first merge was reverted, or the source changed its ancestor's part. The last was refused, and the others landed just what was new. After the target's undoing, the ancestor's change still landed. All held.
