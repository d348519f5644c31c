# A choice over a table survived a later commit

**Seen.** A transaction that was open when a conflict over a whole table was reported committed afterwards. The choice of ours stood, and deleted its row.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The conflict was named by the greatest transaction id that had written the table, and ids are not in commit order.

**Fix.** It is named by a sum of hashes: of the last write of each key, or of a ledger's signed entries. Reclaim changes neither, so a choice is not voided for nothing.

**Test.** `test/bugs/merges/A-choice-over-a-table-survives-a-later-commit`.

**Cost.** Reporting such a conflict reads all that the target has written to the table since the fork.
