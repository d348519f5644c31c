# A fork could not take a table that a revert had brought back

**Showed.** A merge gave main a table, and a fork took it. Main lost the table and had it back by a revert. The fork's next merge of main conflicted at each row.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** The table came back with new side tables, and so with no record that its rows descended from the first merge's.

**Fix.** The revert carries the origins over, as it did the history.

**Test.** `D-a-fork-cannot-take-main-once-a-new-table-has-been-reverted-and-restored`.

**Cost.** Such a revert copies the table's origins.
