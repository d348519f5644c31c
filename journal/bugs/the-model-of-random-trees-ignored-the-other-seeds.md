# The model of random trees ignored the other seeds

**Showed.** `TestRandomTrees` now and then met a refusal that its model had not predicted: once at seed 11, and for a time at seed 7. Seed 18 failed beside others and passed alone, with the same steps.

**Found by.** Those who fixed and tested the joins.

**Cause.** Seeds run side by side on one main. A side that has a later main than the bases also has the other seeds' choices of theirs, and a merge does without a later base if both sides have such a choice. That is what refused seed 18, and seed 11's log fits it. Seed 7 no longer fails, so it was not traced; its message was that of [a false refusal](combine-refuses-a-file-that-a-third-branchs-merged-parent-wrote.md) which seed 21 showed.

**Fix.** The model accepts either outcome there, if several seeds run. In return it now predicts one outcome for a base that has left something out, where it had accepted two: it records the gaps that a merge really leaves. With `-seeds 1` two outcomes remain only after an exclusion of rows that held none back, which may or may not leave one.

**Wrong guess.** That the time of reclaim decided it.

**Test.** `TestRandomTrees`.

**Cost.** None.

**Tried afterwards.** A second reader counted the 484 merges of the usual seeds: in one the model now took two outcomes where it had demanded one. So a seed that needs that excuse is now run again alone, and must do without it.

**One outcome for `--since`.** For a time the model also accepted two for a tangled merge with `--since`, beside other seeds or into a target with a gap. That clause is gone: it does without later bases unless the target has taken all of the since whole.
Two readers took the clause for a lost check, and a first try copied the product's rule for gaps into the model. But the test gives `--since` only to a source that has taken no merge, and such a merge is never tangled. A count over 20 seeds found none that could have had later bases.
So the clause hid nothing, and this test has never checked that join or its refusal. Only the scripts in `test/bugs/merges` do. The usual seeds passed 7 times of 7 afterwards.

**The run alone, read by another.** It only adds a check: a failure of the first run still fails the test. Seed 17 repeats its steps up to the excused merge, and there meets just the predicted conflicts.
It does not restore all that the model demanded before the excuse. A wrong refusal passes if it happens only beside other seeds, and is exactly that of a merge without later bases. And the two runs part at the first excused merge, so a second one is not repeated. Neither can pass a wrong value. The usual seeds needed no excuse.

**Two more.** Two other seeds have failed, at merges that have nothing to do with that clause. Both are refusals, which change nothing.

- Seed 49, alone too, and also with the product and model from before these changes. With `--since`, a file is rewritten unchanged over a version that the target has declined. The model expects the target's file to stay, and the product reports a conflict, as the manual says of a change on top of one that was left out. The model was the one that was wrong. It no longer takes such a version for a shared base, and still predicts one outcome. Seed 49 and the usual seeds pass. A second reader found that as strict, and what the manual says, by reading alone.
- Seed 25, once. A merge was repeated with a choice for each conflict, and was refused at a row that the target had deleted, under a new ID, though nobody had written it. The model is right to expect it to land. [Reclaim had pruned the record that named the conflict](reclaim-voids-a-choice-at-a-row-that-a-fork-inherited.md), which is still open.
