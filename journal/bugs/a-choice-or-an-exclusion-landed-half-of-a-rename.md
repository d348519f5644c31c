# A choice or an exclusion landed half of a rename

**How it showed.** Theirs at a moved file's new path, or an exclusion of it, left main with the file nowhere.

**Found by.** An independent test of merges (a model's).

**Cause.** The removal and the addition were judged apart.

**Fix.** What stays out is traced to the removals that land. Those stay out too, or are a conflict (`merge/halves.go`).

**Test.** `test/bugs/merges/A-theirs-for-a-moved-file-deletes-it-from-main`, `TestNoOptionLandsHalfOfARename`

**Cost.** A merge with choices or exclusions reads files that have the size of one that it removes.
