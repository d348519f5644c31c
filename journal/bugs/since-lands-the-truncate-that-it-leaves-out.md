# --since landed the TRUNCATE that it left out

- **Seen.** The winner retyped a column of a table that its parent had truncated, and main's table was emptied.
- **Cause.** The check looked for rows that were left out, and a large `TRUNCATE` writes none.
- **Fix.** It is also a conflict if the table at `--since` has been rewritten, and the target's is not that one.
- **Test.** `test/bugs/merges/A-since-lands-the-truncate-that-it-leaves-out`
- **Cost.** None.

**Found by.** The search of 0.4.0 that made the list of known bugs.
