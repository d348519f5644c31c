# A drop was missed after both sides had left another's out

**Showed.** A branch left out a sibling's drop of a column, was forked, and then dropped the column itself. Its merge into the fork kept the column.

**Found by.** Whoever fixed the receipts, with a variant of `TestRandomSchemaHistories` that leaves more out.

**Cause.** The fork's gap said that it had declined that change, and the source's own drop looked the same.

**Fix.** A gap that the source has too declines nothing of the source's.

**Test.** `TestADropLandsAfterBothSidesLeftAnothersOut`.

**Cost.** None.

**Others.** In 32 such histories, five others differed from the model. In two, a branch that had left out one drop of a column [did not take a second branch's](a-second-branchs-drop-is-missed-after-the-first-was-left-out.md). In three, a merge that was left out or reverted held both the making and the drop of something, and [the drop later passed on](a-drop-that-was-left-out-with-its-making-passes-on.md) to a branch that had it.
At seed 32 of the test itself, a function's body that a choice kept passes on as a change, which the model does not expect. It is what the manual says, that a choice settles its conflict for both sides, so it has no case.
