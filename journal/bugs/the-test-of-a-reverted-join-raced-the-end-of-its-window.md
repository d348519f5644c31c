# The test of a reverted join raced the end of its window

**How it showed.** `TestAJoinIsReverted` failed once on a busy machine: its merge was "no longer kept".

**Found by.** A full run of the tests.

**Cause.** Test clusters keep merges for 1 ms by default, and this test asked for no more. It passed whenever its revert came before the manifest's next tick.

**Fix.** Its merge is kept for a minute, as in the other tests of reverts. What it asserts is unchanged.

**Test.** `TestAJoinIsReverted`

**Cost.** None.

**Second reading.** It is as strict. The request differs only in how long the merge is kept, and the test makes the same three checks: that the merge lands, that the revert does, and what main then holds.
