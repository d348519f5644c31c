# A copied table hid main's writes from an older branch

**Seen.** Main made a table, and one fork took it. Main deleted a row, and a second fork took the table. After a merge of the second into the first, that still had the row, and no refresh removed it.
In a table without a key, main's inserts were lost too. Release 0.4.0 does the same. Random histories with a dropped column found it.

**Cause.** A refresh copies such a table as rows that every branch counts as received, with no record of the keys that were gone. The merge still gave a receipt for main's cut.

**Fix.** `copyHidesMain` looks in main's history for such writes, between the cuts that the two sides know. If the copy has no version of one, the table is copied again.

**Test.** `TestACopyBringsMainsWritesToASibling`.

**Cost.** That copy is a conflict if the target has written to the table. Merging main into the target first avoids it.
