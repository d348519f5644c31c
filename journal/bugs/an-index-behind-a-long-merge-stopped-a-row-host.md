# An index that waited for a long merge stopped its whole row host

**Showed.** With no fault, new forks on a host waited up to 10.8 s, and a rebase held its branch's writers until they timed out.

**Found by.** Runs 49 and 50 of [the promise check](../promise-checks.md), once the servers logged their lock waits.

**Cause.** Main dropped or built an index while a merge into a fork was reading that table on the host. The host's turn waited for the merge, and so followed no other table.
A rebase made it worse: it held its writers first, and only then waited for the host to show its new base.

**Fix.** A turn waits 100 ms for such a lock. After that the table falls behind, and its indexes are changed beside the pulls (`follow/reindex.go`). A rebase waits for the host before it holds anyone.
Ending the merge was weighed, but one that takes longer than main's pauses between indexes would never land.

**Test.** `TestAnIndexThatWaitsForAMergeHoldsUpOnlyItsTable`, and `test/bugs/scale/C-a-rebase-holds-its-writers-while-a-row-host-catches-up`.

**Cost.** Up to 100 ms of a turn for each such table.

**Later.** The drop that was left for afterwards still queued behind the merge, and every reader of the table behind it. It now waits for the merge with no lock asked for. Forks that are taken meanwhile still wait for that table.
