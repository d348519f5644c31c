# A refresh after a join with --since overwrote the ancestor's edit

- **Seen.** By reading. `--since --combine` takes only the winner's own lines or columns, but the winner's whole version counted as seen, so a refresh replaced it.
- **Cause.** The receipt did not say that only part of that version had landed.
- **Fix.** Such a file or object, or the table of such a row, goes into the receipt's gaps.
- **Test.** `TestRandomTrees`, whose model predicts those conflicts.
- **Cost.** A merge back conflicts at any row of that table which that merge brought and the target has changed since.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
