# Following main doubles a keyless row whose removal both reverted

**Showed.** A fork and main each took a sibling's deletion of a row without a key, and reverted it. A refresh is then a conflict, and ours leaves the row twice in the fork. Theirs is the side to take.

**Found by.** The tester of the fixes to merges, by reducing a random history.

**Cause.** By reading: a refresh cancels the fork's copy of each entry that main has received, here the removal. The fork's revert has made up for that already, with an entry of its own.

**Still open.** No fix was built. Skipping the cancellation needs to know that the revert's entry is for that removal, and not a new row of the same values; an entry does not say so.

**Test.** The script of this name in `test/bugs/merges`.
