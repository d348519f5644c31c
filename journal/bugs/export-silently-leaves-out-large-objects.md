# Export left out large objects without a word

**How it showed.** It exited 0, and the loaded rows pointed at nothing.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Large objects have no versions, and export never looked for them.

**Fix.** Export refuses while main has any, unless given `--without-large-objects`.

**Test.** `test/bugs/operating/B-export-silently-leaves-out-large-objects`

**Cost.** They must be copied with `pg_dump`.
