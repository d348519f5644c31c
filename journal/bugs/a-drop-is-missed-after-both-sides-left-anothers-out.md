# A drop was missed after both sides had left another's out

**Showed.** A branch left out a sibling's drop of a column, was forked, and then dropped the column itself. Its merge into the fork kept the column.

**Found by.** Whoever fixed the receipts, with a variant of `TestRandomSchemaHistories` that leaves more out.

**Cause.** The fork's gap said that it had declined that change, and the source's own drop looked the same.

**Fix.** A gap that the source has too declines nothing of the source's.

**Test.** `TestADropLandsAfterBothSidesLeftAnothersOut`.

**Cost.** None.

**Not changed.** In 32 such histories, five others differed from the model. In two, a branch that had left out one drop of a column did not take a second branch's drop of it. In three, a merge that was left out or reverted held both the making and the drop of something, and the drop later passed on to a branch that had it.
At seed 32 of the test itself, a function's body that a choice kept passes on as a change, which the model does not expect.
