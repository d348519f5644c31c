# A copied table hid main's writes from an older branch

**Seen.** Main made a table, and one fork took it. Main deleted a row, and a second fork took the table. After a merge of the second into the first, that still had the row, and no refresh removed it.
The other way round, the first fork's update brought the row back with no conflict. In a table without a key, main's inserts were lost too. Release 0.4.0 does the same. Random histories with a dropped column found it.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A refresh copies such a table as rows that every branch counts as received, with no record of the keys that were gone. The merge still gave a receipt for main's cut.

**Fix.** A copy now has a version for each deletion in main's history. For a ledger, and for a copy that 0.4.0 made, `copyHidesMain` looks in main's history for such writes, between the cuts that the two sides know. If the copy has no version of one, the table is copied again, or it is a conflict if the other side has dropped or rewritten it (`checkCopies`).

**Test.** `TestACopyBringsMainsWritesToASibling`, `TestARewriteMeetsMainsWritesInACopy` and `TestACopyKeepsMainsDeletionFromASibling`.

**Wrong guess.** Copying again was the whole fix at first. More random histories then found the other direction, which stays wrong for a copy that 0.4.0 made.

**Cost.** A copy reads the table's history too. Copying again is a conflict if the target has written to the table. Merging main into the target first avoids it.
