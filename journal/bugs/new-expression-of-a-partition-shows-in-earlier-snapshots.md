# A partition's new expression showed in earlier snapshots

**How it showed.** They had the recomputed values.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The rehearsal looked for changed columns only on the root.

**Fix.** It looks at the partitions too.

**Test.** `test/bugs/main/B-new-expression-of-a-partition-shows-in-earlier-snapshots`

**Cost.** The whole table is copied.
