# A drop was missed after both sides settled one name

**Showed.** Two branches each kept a third's table when main brought another of that name. One dropped it, and the other took that merge and kept the table. Every other change between the two was a conflict.

**Found by.** `TestRandomSchemaHistories`, at seeds 4 and 25.

**Cause.** The base is joined from main's schema and the third's. It held only one table of the name, so a drop of the other showed as no change. And one conflict in that join put the whole base in doubt.

**Fix.** A joined base holds both things of one name, since a merge matches them by identity. Where its parts have changed one thing in two ways, only that thing is in doubt.

**Test.** `test/bugs/merges/B-a-drop-is-missed-after-both-sides-settled-one-name`, `TestADropLandsAfterBothSidesSettledOneName`, and those two seeds.

**Cost.** None.

**What failed.** The two seeds at first ran on the shared cluster, and failed after other tests. Gaps that those had left in main added a conflict, whose lot made the rest another history, in which too many merges were refused over an index's name. Each seed now has its own cluster.
