# A partition's new expression showed in earlier snapshots

**How it showed.** They had the recomputed values.

**Cause.** The rehearsal looked for changed columns only on the root.

**Fix.** It looks at the partitions too.

**Test.** `test/bugs/main/B-new-expression-of-a-partition-shows-in-earlier-snapshots`

**Cost.** The whole table is copied.
