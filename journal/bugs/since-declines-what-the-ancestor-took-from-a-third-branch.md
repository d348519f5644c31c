# --since declined what the ancestor took from a third branch

**Showed.** A winner took a third branch's later work, and was merged with `--since` its parent, which had taken the earlier work. Merging the parent afterwards landed none of that, and said nothing. Nor did merging another fork that had it.

**Found by.** Earlier testing of merges; the second form by the tester of the promises.

**Cause.** A receipt holds all of a branch up to one cut. To record the later work it must cover the earlier, as a gap, and no merge offers what is in a gap.

**Fix.** Such a gap is marked as *owed* (`manifest/owed.go`). A merge whose source has seen any of it, and does not leave it out again, is a conflict. Theirs lands the rest, and makes it an ordinary gap.

**Afterwards.** The earlier work could not land, until [such gaps were reopened](what-since-passed-over-cannot-land-later.md).

**Test.** In `test/bugs/merges`, the script of this name and `B-since-declines-what-the-ancestor-took-later-for-an-earlier-fork`; `TestWhatSinceHasPassedOverIsAskedAboutOnce`.

**Cost.** A gap has one more field. The conflict came even if the branch wrote nothing in that stretch (`D-since-conflicts-over-earlier-work-that-does-not-exist`). Cuts do not say whether anything lies between them,
and asking all three stores and the schema was not tried. Nor need the later cut hold later work: a sibling that was forked a moment later brings one (`D-prepared-cannot-land-once-a-winner-has-taken-a-siblings-work`).
The tester of the fixes to merges found both. The fix stays, since the work was silently missed before.

**Tried afterwards.** Both scripts fail on the build from before the fix. The conflict came by way of a trial, a snapshot of the winner and a grandparent, and theirs settled it for good. The fix as first made missed `--since` a snapshot of the ancestor, where a third branch's row was still dropped unasked. It also refused merges where nothing had been passed over. A winner needs no later work of the ancestor to block it: a sibling that was forked later is enough.
