# The model of random trees ignored the other seeds

**Showed.** `TestRandomTrees` now and then met a refusal that its model had not predicted: once at seed 11, and for a time at seed 7. Seed 18 failed beside others and passed alone, with the same steps.

**Found by.** Those who fixed and tested the joins.

**Cause.** Seeds run side by side on one main. A side that has a later main than the bases also has the other seeds' choices of theirs, and a merge does without a later base if both sides have such a choice. That is what refused seed 18, and seed 11's log fits it. Seed 7 no longer fails, so it was not traced; its message was that of [a false refusal](combine-refuses-a-file-that-a-third-branchs-merged-parent-wrote.md) which seed 21 showed.

**Fix.** The model accepts either outcome there, if several seeds run. In return it now predicts one outcome for a base that has left something out, where it had accepted two: it records the gaps that a merge really leaves. With `-seeds 1` two outcomes remain only for a `--since` into a target that has a gap, and after an exclusion of rows that held none back, which may or may not leave one.

**Wrong guess.** That the time of reclaim decided it.

**Test.** `TestRandomTrees`.

**Cost.** None.

**Tried afterwards.** A second reader counted the 484 merges of the usual seeds: in one the model now took two outcomes where it had demanded one. So a seed that needs that excuse is now run again alone, and must do without it.
