# A reclaimed winner's left-out change hid its ancestor's

**Showed.** Another branch took a winner. The winner landed with `--since` and `--exclude`, or `--since` a snapshot of itself, and was reclaimed. The other branch's merge then skipped the ancestor's row and object, and so did the ancestor's own.

**Found by.** Whoever fixed `--since`, by reading. The tester of that fix made the cases.

**Cause.** A merge finds [what lies under a left-out version](a-plain-merge-after-since-with-combine-loses-the-ancestors-change.md) from the winner's record, which was gone. Only a join wrote those cuts into the gap.

**Fix.** An exclusion under `--since` writes them too. For a snapshot, the receipt names the ancestors. Where the winner's cut of one has been reclaimed, the merge reads the source's later cut.

**Not covered.** After a snapshot, if the ancestor has been reclaimed as well. That was [fixed later](a-declined-change-hides-its-reclaimed-ancestors.md).

**Test.** `A-a-reclaimed-winners-excluded-change-hides-its-ancestors` and `A-a-reclaimed-winners-declined-change-hides-its-ancestors` in `test/bugs/merges`.

**Cost.** A conflict at those keys, or over the whole merge if the ancestor is gone too after an exclusion.

**Tried afterwards.** It held in the [same random histories](since-loses-an-ancestors-work-that-a-third-branch-has-copied.md), few of which wait for reclaim. No scripted history aimed at it.
