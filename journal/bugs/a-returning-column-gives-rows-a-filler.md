# A column that came back gave some rows another's value

**Showed.** A row that theirs kept in a revert lost its value in the column that came back. A row inserted after the drop got the value of the older ones, such as `admin = true`.

**Found by.** An independent test of what a landing does to main (a model's).

**Cause.** The column was added with one value for all the rows that do not land. That was computed from the cut's rows which the merge had not written, and is true of no others.

**Fix.** The rows that were written since, and do not land, get their own value or the default (`land/returning.go`).

**Test.** `A-theirs-in-a-revert-loses-that-rows-value-of-the-column-that-comes-back`, `B-a-revert-gives-later-rows-the-value-that-older-ones-had-in-a-dropped-column`, and the model in `test/cells`.

**Cost.** Such a revert reads the keys written since, and writes those that differ. It is a conflict if a later row needs a value that no default gives.
