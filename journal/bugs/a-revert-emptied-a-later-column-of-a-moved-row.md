# A revert emptied a later column in a row whose key had changed

**Showed.** A fork changed a row's key and rewrote its table. Main took that, added a column, and reverted the merge. The row came back under its old key with the default.

**Found by.** The model of cells.

**Cause.** A table that lands whole leaves no marks of moves. Partitions, which were suspected, have no part in it.

**Fix.** If such a revert both removes and restores rows, a later column with any value but its default is a conflict. Giving the restored rows a value that all others share was tried first. It would guess: a row that was really deleted never had that value.

**Test.** Seed 5290 of the model of cells.
