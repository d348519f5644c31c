# A changed key lost main's value in a column added since the fork

**Showed.** A fork changed a row's key, and main added a column with a default. The row landed with today's default.

**Found by.** An independent test of what a landing does to main (a model's).

**Cause.** The columns that the source lacks were read from the target's row of the same key, and the new key had none.

**Fix.** The values [follow the row](../rows-and-their-keys.md), or it is a conflict (`land/carry.go`, `land/follow.go`).

**Test.** `A-a-changed-key-loses-mains-value-in-a-column-that-it-added-since-the-fork`, and the model in `test/cells`.

**Cost.** One more query in a merge that changes keys of such a table.
