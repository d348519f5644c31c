# Detach discarded what a merge had left out

**How it showed.** A file that `--exclude` had kept from main went without `--discard`.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** No later merge offers it, so the dry run was empty.

**Fix.** A branch stops a detach if main's receipt for it, or for an ancestor, has a gap.

**Test.** `test/bugs/operating/A-detach-discards-what-a-merge-left-out`

**Cost.** Receipts of earlier releases record no gaps, so any live branch that one of those merged into main stops a detach too.

**Tried afterwards.** A fork that 0.4.0 had merged with `--exclude` now stops a detach (`TestAMergeOfAnEarlierReleaseMayHaveLeftWorkOut`). A fork that was merged whole and refreshed, and its child, do not.
