# --since conflicts over a refresh that brought nothing

**Showed.** A winner refreshed from `prepared`, which had nothing new. A later winner took its work and landed with `--since prepared`. The first winner's own merge with `--since prepared` was then a conflict naming `prepared`, although no write would be skipped. It landed rightly before [that conflict was added](since-loses-an-ancestors-work-that-a-third-branch-has-copied.md).

**Found by.** The tester of that fix, in 1 of 130 random histories of winners.

**Cause.** `stranded` compares cuts. A receipt does not say whether the stretch between two cuts held a write.

**Still open.** No fix was built: the merge would have to read that stretch in every store. Undoing the conflict would be worse, since with one write in the stretch the earlier build lost it silently. Merging the named branch first ends the conflict.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
