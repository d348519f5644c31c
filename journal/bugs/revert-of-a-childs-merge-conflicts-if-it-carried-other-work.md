# The revert of a child's merge conflicts if that carried other work

**Showed.** A branch reverted its child's merge, which also carried a cousin's row. The revert of the child's own row was then a conflict in a fork of the child. Nothing is lost, and ours lands it.

**Found by.** The tester of the core.

**Cause.** If a merge brought anything foreign, its revert leaves a gap in every branch that it brought, descendants included.

**Open.** Leaving out the descendants' gaps was thought through, and not built. The child may have written over a row of main's. The revert would then land in the child's fork as that fork's own knowledge, and go on to undo main's write with no conflict. Telling the two apart needs each row's earlier version.

**Test.** `test/bugs/merges/D-revert-of-a-childs-merge-conflicts-if-it-carried-other-work`, which is expected to fail.
