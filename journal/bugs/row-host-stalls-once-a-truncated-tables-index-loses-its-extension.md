# A row host stalled once a truncated table's index lost its extension

**How it showed.** Every new fork's first connection waited.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Main dropped the twin's index without telling hosts, which could no longer build theirs.

**Fix.** Main notes the change, and a host does without an index whose objects it lacks.

**Test.** `test/bugs/main/C-row-host-stalls-once-a-truncated-tables-index-loses-its-extension`

**Cost.** Nothing.
