# The attached tree's root was shown as root's

**How it showed.** The tree's owner could make nothing at the top of a fork, and others could list what was closed to them. After a `chown` to mend that, `tine diff` listed a file with no name.

**Found by.** A review that followed the manual as a user would.

**Cause.** Attach adopted what a walk yields, which leaves out the root. Write-back skipped it too.

**Fix.** The ledger has the root as `.`, and treats it like any directory (`attach/root.go`). A tree that is already attached gets the record when a node starts.

**Test.** `TestRootIsAttachedAndWrittenBackLikeAnyDirectory`, `test/bugs/operating/B-the-trees-root-is-shown-as-roots`

**Cost.** One `stat` for each background comparison.
