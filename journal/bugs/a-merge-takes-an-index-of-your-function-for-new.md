# A merge takes an index of your function for new after a widening or rename (open)

**How it showed.** A merge into a branch is refused although both sides have the index, once one has widened its `varchar` column to `text`, or renamed a table whose whole row is indexed.

**Found by.** The tester of the refusal of such indexes.

**Cause.** That refusal compares the indexes' texts, which those changes alter.

**Fix.** None. The refusal stays, since the bug before it was a wrong answer.

**Test.** `test/bugs/merges/D-a-merge-takes-an-index-of-your-function-for-new-after-a-widening-or-rename`, marked as open.

**Cost.** None.
