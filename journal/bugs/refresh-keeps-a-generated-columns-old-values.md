# A refresh kept a generated column's old values

**Seen.** After main's `SET EXPRESSION`, a fork that took main still read the old values.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The column's type and field were the same, so the fork kept its storage.

**Fix.** Another expression, beyond the names of columns, makes the refresh copy the table. In the other direction, rows that land in a target with another expression are computed again.

**Test.** The script, and "a renamed input of a generated column" in `TestARefreshLeavesAForkWhole`.

**Cost.** The copy is a conflict if the fork has written to the table. Renaming a function that the expression calls counts as a change.
