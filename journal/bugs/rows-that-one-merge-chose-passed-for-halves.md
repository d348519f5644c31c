# Rows that one merge chose passed for the halves of an update

**Showed.** A merge settled a deleted row, and another with the values that the first had elsewhere. In the next merge from that branch, theirs for one made the other a conflict.

**Found by.** `TestRandomTrees`, on seed 2, once. Reclaim [may turn a landing into a conflict](../reclaim-and-reverts.md), for which the test draws a side, so a seed has several histories. `TINE_WAIT_reclaim=8s` gave this one.

**Cause.** A deletion and an insertion with one origin and equal values pass for a change of key. But a merge is the origin of every row that it chooses or keeps.

**Fix.** Such rows must also be copies of one transaction's writes, by their records.

**Test.** `TestRowsThatOneMergeChoseAreHalvesOnlyIfTheyWereWrittenTogether`.

**Cost.** The search for other halves carries those rows' keys.

**Not covered.** A revert's rows are new writes of one transaction, so two of those still pass for halves. So do a merge's, in a table whose judged rows do not fit in memory.
