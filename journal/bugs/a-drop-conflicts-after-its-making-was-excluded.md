# A drop conflicted after its making was excluded

**Showed.** A branch made an index and gave it to a sibling. Main left that table out, and later took the drop. Main's merge into the sibling was a conflict, though `docs/merging.md` says that such a drop passes on.

**Found by.** CI, after [the fix for a drop that was excluded with its making](a-drop-that-was-left-out-with-its-making-passes-on.md).

**Cause.** That fix doubts every change to an excluded table that the target has from within the gap, since the gap may hold its undoing too. Taking the drop removed the index's piece from the gap, which then looked like one in which the index had come and gone.

**Fix.** Such a gap keeps the keys of the pieces that were filled (`Settled`). Those changes stood at its end, so they are not doubted.

**Test.** `TestADropPassesThroughABranchThatLeftTheThingOut`, unchanged.

**Cost.** A gap has one more field.
