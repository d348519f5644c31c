# A table left out of a refresh was dropped from main

- **Seen.** After `merge main --into f --exclude rows:invoice`, `merge f` dropped main's table, and a column of another.
- **Cause.** A merge gave a receipt for the whole of each cut, whatever it left out. The next merge took that cut for its base, and the difference for the other side's own work.
- **Fix.** A receipt now has gaps: stretches of a branch, with the tables, names and pieces of schema that were left out of them. A version in a gap is received and not seen, so overwriting it is a conflict and it is no base for a join. A piece of schema in a gap is not the source's change.
- **Test.** `test/bugs/merges/A-refresh-with-a-table-left-out-drops-it-from-main`
- **Cost.** Manifest format 5. A gap keeps the two cuts at its ends from reclaim. Receipts from earlier releases have no gaps, so a drop by a source that holds one is a conflict.

**Found by.** The search of 0.4.0 that made the list of known bugs.
