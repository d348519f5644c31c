# --since conflicted over a refresh that brought nothing

**Showed.** A winner refreshed from `prepared`, which had nothing new. A later winner took its work and landed with `--since prepared`. The first winner's own merge with `--since prepared` was then a conflict naming `prepared`, although no write would be skipped. It landed rightly before [that conflict was added](since-loses-an-ancestors-work-that-a-third-branch-has-copied.md).

**Found by.** The tester of that fix, in 1 of 130 random histories of winners.

**Cause.** `stranded` compares cuts. A receipt did not say whether the stretch between two cuts held a write.

**Fix.** A merge that finds no version to bring, and leaves nothing out, says so in its receipts (`Idle`). It has made no copy that a later merge could skip.

**Not built.** Going by the merge's counts: a deletion of what the target never had counts as no change, and still lands as a version. Undoing the conflict: with one write in the stretch, the earlier build lost it silently.

**Test.** The script of this name in `test/bugs/merges`, and `TestSinceAsksAboutARefreshOnlyIfItBroughtSomething`.

**Cost.** An optional field. A merge between two branches that changes no row makes one more query for each table that its source has written. The conflict remains if the empty refresh also brought a later cut of main, or has passed through another branch.
