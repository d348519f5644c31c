# A failed script let a temporary table's name reach the real table

**How it showed.** In a fork, a session had a temporary table that hid a real one. A query of several statements failed at its first, and the client rolled back to a savepoint. Its next `DELETE` emptied the real table.

**Found by.** An independent test of applications in forks (a model's).

**Cause.** Before the second statement the door asked for the temporary tables. The server skipped that question, and the door took no answer for none.

**Fix.** The names count as known only once the question has been answered (`refreshScope`).

**Test.** `sql/A-after-a-failed-script-a-temporary-tables-name-reaches-the-real-table`

**Cost.** None.
