# Following main doubles a keyless row whose removal both reverted

**Showed.** A fork and main each took a sibling's deletion of a row without a key, and reverted it. A refresh is then a conflict, and ours leaves the row twice in the fork. Theirs is the side to take.

**Found by.** The tester of the fixes to merges, by reducing a random history.

**Cause.** By reading: a refresh cancels the fork's copy of each entry that main has received, here the removal. The fork's revert has made up for that already, with an entry of its own.

**Fix.** No entry says which other it makes up for, so the choice goes by counts: ours never takes the target past the source's number of copies (`checkRepeated`). If the target has reached that, the row stays as it is.
If it is part of the way there, ours is refused. The same holds for the conflicts over a reverted or declined opposite change.

**Relatives.** Where both had reverted the addition of an equal row, ours removed the original. A random history with `--since` doubled a row in the same way as the revert did.

**Not built.** Landing the cancellation with a removal of the fork's own would make the two ledgers agree for good. But a main that had taken theirs for the revert's entry would then lose its row to that removal.

**Test.** The script of this name in `test/bugs/merges`, and `TestOursRepeatsNoChangeToKeylessRowsThatBothSidesUndid`.

**Cost.** Such a choice reads the table on both sides. The fork's revert is still a write of its own, which its next merge offers to main.

**Tried afterwards.** Its Go test fails on `49fb307`. Ours after both sides had removed a landed row doubled nothing, in later merges either way. Ours after both had updated it was refused, as before.
