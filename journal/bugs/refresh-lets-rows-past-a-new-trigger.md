# A refresh took a fork's rows past main's new trigger

**Seen.** A merge was refused for main's new constraint trigger. After a refresh it landed, with a row that the trigger forbids.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A trigger counted as having run if the source has it now.

**Fix.** A merge that brings one of main's triggers to a branch is a conflict if the branch has made writes that would fire it (`land/triggers_brought.go`). And main runs its constraint triggers again on the rows of any source that has taken a merge, so a choice of ours does not get past those.

**Test.** The script, three cases of `TestARefreshLeavesAForkWhole`, and `TestMainChecksWhatABranchTookUnchecked`.

**Cost.** Such a refresh needs a choice, and a refreshed fork's merge writes its rows twice where there is a constraint trigger.

**Tried afterwards.** A replaced function of a trigger for other writes is no conflict. A trigger [that a sibling brings](siblings-trigger-lets-earlier-rows-past-mains.md) still gets past.
