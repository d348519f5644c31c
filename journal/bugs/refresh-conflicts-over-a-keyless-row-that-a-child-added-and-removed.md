# A refresh conflicts over a row without a key that a child added and removed

**How it showed.** In a run of the promise check, a branch took a row without a key from its child. The child removed the row and merged into main. The branch's refresh was then refused:
"main took this change from the target", though main had not. Nothing is lost. With a key the refresh lands, and 0.4.0 fails the case too.

**Found by.** The second reader of the promise check.

**Cause.** The rule `unreturned` in `internal/rows/land/sides.go` makes the refusal. The child's two writes cancel on their way into main, so main presumably has no removal to pass on. That was not traced further.

**Fix.** None was tried: it was found too late.

**Test.** `test/bugs/merges/D-refresh-conflicts-over-a-keyless-row-that-a-child-added-and-removed`, which is marked as open.
