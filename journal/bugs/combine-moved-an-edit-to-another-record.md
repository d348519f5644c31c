# `--combine` moved an edit to another record

**How it showed.** In a list of similar records, main's new port went to the fork's new service.

**Found by.** An independent test of landings (a model's).

**Cause.** The library took another of several shortest diffs than git does.

**Fix.** A search that breaks ties as git's does (`combine/search.go`).

**Test.** `test/bugs/merges/B-combine-moves-mains-edit-*`, `TestListsOfSimilarRecordsJoinAsInGit`

**Cost.** A hundred lines in place of a library.
