# Reverting a combined refresh that had landed undid main's edit

**Showed.** A fork joined main's edit of a row and an object with its own, and landed. It reverted the refresh and landed again, which undid main's edit with no conflict.

**Found by.** The tester of the core, with random webs of merges.

**Cause.** A join is the fork's own write, so it lay in none of the revert's gaps, and the fork counted as having seen main's copy of it.

**Relative.** The same happened with no join, if the fork reverted a refresh, reverted that, landed, and reverted again. The versions that a redo writes are the fork's own too.

**Fix.** A revert's gap also names the transaction and the shard's version in which the reverted merge wrote (`Omission.Made`). It passes on with that gap, and goes with it.

**Not built.** A gap in the fork's own branch. A branch has no receipt for itself, and the search for a schema's base would have met cuts that no marker holds.

**Test.** The script of this name in `test/bugs/merges`, and `TestRevertingWhatAMergeWroteItselfSparesMainsEdit`.

**Cost.** One optional field in a gap. If the fork edited the row again and landed that, and then took ours in the revert, its next merge still lands unasked.

**Tried afterwards.** Work after a redo, or after theirs, lands as before. A [second revert](a-second-revert-of-a-refresh-undoes-mains-edit.md) still undid main's edit, and is fixed. The loss under Cost was real, and [is fixed](ours-in-the-revert-of-a-refresh-undoes-mains-edit.md).
