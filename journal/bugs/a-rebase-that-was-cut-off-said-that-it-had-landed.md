# A rebase that was cut off said that it had landed

**How it showed.** A caller hung up during a rebase, and repeated it. The repeat said `landed`, but the branch had not moved, and its log had no such rebase. It was not released.

**Found by.** The promise check, as `log`, in a run with no faults.

**Cause.** A rebase had gained a step after its merge, which carries checkouts' postmarks. If that step failed, the attempt was abandoned, and its merge's record was kept as the request's outcome, as a refused merge's is.

**Fix.** An attempt that ends in an error keeps no outcome (`move/rebase.go`).

**Test.** `TestARebaseThatIsCutOffAfterItsMergeIsMadeByItsRepeat`

**Cost.** None.
