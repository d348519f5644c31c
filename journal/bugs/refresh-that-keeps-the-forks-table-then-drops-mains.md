# A choice that kept the fork's table led to main's being dropped

- **Seen.** Both sides made a table of one name. A refresh took theirs, and the next merge dropped main's.
- **Cause.** A merge gave a receipt for the whole of each cut, whatever it left out. The next merge took that cut for its base, and the difference for the other side's own work.
- **Fix.** A table or column that a choice keeps out goes into the receipt's gaps, as an excluded one does. A choice over a row, a file or a definition still counts as seen: it is how a conflict is resolved.
- **Test.** `test/bugs/merges/A-refresh-that-keeps-the-forks-table-then-drops-mains`
- **Cost.** Manifest format 5. A gap keeps the two cuts at its ends from reclaim. Receipts from earlier releases have no gaps, so a drop by a source that holds one is a conflict.

**Found by.** The search of 0.4.0 that made the list of known bugs.
