# The bench took a relay that had ended off the others' CPU

**Showed.** Not in any run.

**Found by.** Reading `TestBenchRunsTheFairMix`, which wants the relays' CPU to be positive while other tests' relays come and go.

**Cause.** The bench counts every relay on the machine, and subtracted the sum before the run from the sum after it. One that ended meanwhile was only in the first.

**Fix.** Only the processes that are still there are subtracted.

**Test.** `TestAServerThatEndsTakesNothingOffTheOthers`
