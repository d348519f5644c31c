# Detach discarded what 0.4.0 had reverted

**Showed.** Under 0.4.0 a merge landed, main was forked, and the merge was reverted. After the upgrade `tine detach` discarded that fork, which had the only copy, without `--discard`.

**Found by.** The tester of the operator's tools.

**Cause.** A revert marks the branches that keep its work, and those of earlier releases had marked none.

**Fix.** A revert's entry in the log now says that it has. Detach stops at any branch whose parent, or an ancestor's, has had an unmarked revert since the fork.

**Not covered.** By reading: a branch that took the work from a cousin which then reverted it. The order of a fork and a revert is judged by the nodes' clocks.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** A fork from before such a revert stops a detach even if it never had the work. Detach reads each parent's log once.
