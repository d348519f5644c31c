# A refresh could not bring an index of the user's function

**Showed.** Main indexed a function, and a fork had written to that table. A refresh, a rebase and the queue's trial were all refused, although the function worked on every row.

**Found by.** Whoever made that refusal, to end [a wrong answer](a-refresh-brings-an-index-of-your-function-that-fails-on-a-forks-row.md).

**Cause.** A merge between branches cannot run the user's functions.

**Fix.** The values go to a scratch database, as they do for a [replaced function](a-refresh-brings-a-row-on-which-an-indexs-replaced-function-fails.md). A row on which the index fails is a conflict. A unique index or a check is still refused.

**Test.** `D-a-refresh-cannot-bring-an-index-of-your-function-to-a-forks-rows`, `D-a-merge-takes-an-index-of-your-function-for-new-after-a-widening-or-rename`, `TestOneSidesIndexOfAFunctionIsComputedOnTheOthersRows`.

**Cost.** Only such merges pay: the distinct values of the rows that one side wrote, or of all rows if the table has no key.
