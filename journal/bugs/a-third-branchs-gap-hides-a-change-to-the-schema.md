# A third branch's gap hid a change to the schema

**Showed.** Two forks had a new table, and both took a third branch that had left it out. One dropped the table, and its merge left it in the other. So it was for a column, an index and a default.

**Found by.** Whoever fixed the receipts, by reading.

**Cause.** There were two. The third branch's instant counted as holding all that it had received, so as a base it lacked the table. And its gap passed to a fork that had the table, along with any cut that was new to that fork, whose drop then counted as having left the table out.

**Fix.** A base gets back what its instant has left out and both sides have, from the cut at which the gap ends. A piece is not passed to a target that has had its change.

**Test.** `TestAThirdBranchsGapHidesNoChange` and `TestAGapIsNotPassedToABranchThatHasTheChange`.

**Cost.** One more schema is read for each such gap.
