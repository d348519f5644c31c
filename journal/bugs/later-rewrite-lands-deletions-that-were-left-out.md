# A later rewrite landed deletions that had been left out

- **Seen.** A fork's excluded `DELETE` reached main, unlisted, once the fork rewrote the table.
- **Cause.** A rewritten table lands whole, and nothing recorded that part of it had been declined.
- **Fix.** A table that lands whole is a conflict if the target's receipts have a gap in it.
- **Test.** `test/bugs/merges/A-later-rewrite-lands-deletions-that-were-left-out`
- **Cost.** Manifest format 5. A gap keeps the two cuts at its ends from reclaim. Receipts from earlier releases have no gaps, so a drop by a source that holds one is a conflict.

**Found by.** The search of 0.4.0 that made the list of known bugs.
