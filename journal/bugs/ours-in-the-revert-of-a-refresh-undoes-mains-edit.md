# Ours in the revert of a refresh undoes main's edit

**Open.** `test/bugs/merges/A-ours-in-the-revert-of-a-refresh-undoes-mains-edit` is expected to fail.

**Showed.** A fork takes main's edit of a row, edits another column and lands. It reverts the refresh, and takes ours for that row. Its next merge undoes main's edit, where [Merging](../../docs/merging.md#revert) promises a conflict.
The revert's own conflict did show the later value, and ours chose to replace it in the fork. If the fork's edit had not landed, the merge is a conflict. `49fb307` does the same.

**Found by.** Whoever fixed [its relative](reverting-a-combined-refresh-that-has-landed-undoes-mains-edit.md), by reading. The tester of that fix made the case.

**Cause.** Main holds its edit in a version that the fork wrote itself, after the refresh. No gap has that version, so the fork counts as having seen it.

**Considered, and not built, for lack of time.** Adding the version that ours replaces to `Omission.Made` misses an earlier edit, which may be the one that main holds.
Leaving out all that the fork wrote between the refresh and the revert would conflict over unrelated rows that it has landed. A fix needs that stretch at just the chosen keys, and a revert has no cut of its own to end it with if it keeps none.

**Until then.** Take theirs in such a revert, or read `tine diff` before the next merge.
