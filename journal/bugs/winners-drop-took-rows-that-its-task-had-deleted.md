# A winner's drop took the rows that its task had deleted

**How it showed.** A prepared branch trimmed a table, and a winner migrated it by copy and swap. Main went from 1,000 rows to 10, with no conflict. So it was with a detach, a swap by renames, a column that moved, and an earlier `--exclude`.

**Found by.** An independent test (a model's).

**Cause.** The checks of drops asked only what the target had written.

**Fix.** They [also ask what is left out](../what-is-left-out.md).

**Cost.** One query for each table that is dropped or loses a column. A plain drop of a table that the prepared branch has written now takes a choice.

**Test.** `A-a-winners-drop-of-a-table-takes-the-rows-that-its-task-had-deleted`, `TestWhatIsLeftOutIsADifferenceBetweenTheSides`.
