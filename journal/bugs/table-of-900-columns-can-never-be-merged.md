# A table of 900 columns could never be merged

**Seen.** `target lists can have at most 1664 entries`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The template "complete" selected each column twice, as the source's and as the target's.

**Fix.** The two queries that need the target's row look it up themselves.

**Test.** `test/bugs/scale/D-table-of-900-columns-can-never-be-merged`.

**Cost.** A constraint's check looks each replaced row up once more.
