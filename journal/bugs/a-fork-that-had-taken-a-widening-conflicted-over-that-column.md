# A fork that had taken a widening conflicted over that column

**Showed.** Main lengthened a `varchar`, a fork took main, and main made the column `NOT NULL`. The fork's next merge from main, and its rebase, met "both changed", with its own side the same as the base.

**Found by.** An independent test (a model's).

**Cause.** The fork keeps the longer values in a field of its own. A merge into a branch compares where a column is stored too, so that counted as the fork's change.

**Fix.** If one side has only moved a column's values, and the other has left them alone, the result has the definition of the second and the storage of the first.

**Cost.** None.

**Test.** `test/bugs/sql/D-a-fork-that-has-taken-a-widening-*`.
