# A merge between branches emptied a new column of a relabelled enum

**Seen.** Found by reading, and then run on 0.4.0. One branch renamed a label and added another. A second made a table with that enum, and took the first. Its values of the old label became null, with no conflict.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A column follows a change of labels by their places, and only if their number is the same. Any label that is left over reads as null.

**Fix.** That case is a conflict, in either direction (`checkRelabelled`).

**Test.** `TestANewColumnLosesNoValueToRenamedLabels`.

**Cost.** No choice settles it: one side's changes must be made on a fork of the other.
