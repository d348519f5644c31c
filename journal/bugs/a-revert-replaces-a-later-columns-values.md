# A revert replaced the values of a column that main added later

**Showed.** A merge dropped a column, main added another, and the revert drew every value of that one anew, or emptied it.

**Found by.** An independent test of what a landing does to main (a model's).

**Cause.** The table was filled again from a cut that lacked the column. Only writes in the history counted as a conflict, and `ADD COLUMN` leaves none.

**Fix.** A table that lands whole keeps the target's own columns by key, or by their one value, or is a conflict (`land/carry.go`).

**Test.** `A-a-revert-of-a-dropped-column-replaces-the-values-of-a-column-that-main-added-later`, and the model in `test/cells`.

**Cost.** One more look-up for each row of such a table. Values that earlier releases replaced are not mended.
