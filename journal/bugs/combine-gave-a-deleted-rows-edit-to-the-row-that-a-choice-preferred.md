# `--combine` gave a deleted row's edit to the row that a choice had preferred

**Showed.** Main and a fork each inserted a row with one key. A child of the fork deleted the fork's, and a fork of main met that deletion and kept main's row with theirs. The first fork then edited its row, and `--combine` joined the edit to main's.

**Found by.** The promise check, in run 86. No fault had a part in it.

**Cause.** A record says that [a choice was made between two rows](combine-gave-an-edit-to-the-row-that-a-choice-had-put-in-its-place.md), but did so only if both sides still had one. A deletion has no birth, yet it brings the deleted row into the chooser's past, where that can be a base.

**Fix.** Any choice that leaves a row counts, unless both sides certainly have that row.

**Test.** `merges/B-combine-gives-a-deleted-rows-edit-to-the-row-that-a-choice-preferred`. Its two choices of theirs failed before. Its choice of ours, in the branch that had deleted the row, did not.

**Cost.** After a choice of an update over a deletion, a join from an earlier base needs the row's birth. If that is out of sight, it is a conflict. Choices that earlier releases recorded are not mended.
