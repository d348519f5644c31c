# Main's drop was missed if the common schema was not exact

**Showed.** Main and a fork had each taken a third branch's table, and two branches that had [crossed too often](branches-that-kept-crossing-their-migrations-lost-their-common-schema.md). Main dropped the table. Its merge into the fork landed with no change.

**Found by.** The tester of the core, by reading, after a model had met missed drops.

**Cause.** The inexact base lacked the table. `restoreUndone` gives such a base [what the source has had and undone](a-drop-is-missed-if-0-4-0-reclaimed-the-branch-that-made-it.md), but it read only branches' lists of their schemas. Main has no such list.

**Fix.** It also reads the instants of the base that the source has received. The drop is then a conflict, and ours lands it.

**Test.** `test/bugs/merges/B-mains-drop-is-missed-if-the-common-schema-is-not-exact`.

**Cost.** A merge with an inexact base reads those schemas again.

**Not covered.** What main had only from a cut that can no longer be read.

**Wrong guesses.** The first case forked the third branch before the others' snapshots, and passed. That made it the first tip, which is the one that an inexact base keeps.

**Tried afterwards.** After fifty crossings, and with the third branch discarded, main dropped a table, a view, a function and an index. Each was a conflict: ours landed the drops and kept the fork's rows, and theirs kept all four. A refresh with no drop met no conflict.
