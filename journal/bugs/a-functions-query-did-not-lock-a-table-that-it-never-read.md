# A function's query did not lock a table that it never read

**Showed.** In a fork, `PERFORM FROM job WHERE id = NULL LIMIT 1` left `job` unlocked, so another session's `LOCK` did not wait. So did an SQL function, a subquery of a PL/pgSQL expression, and the source of a write.

**Found by.** A review of the fix for clients' own statements (a model's).

**Cause.** A branch's views take the lock as they are read, and the planner had folded the read away.

**Fix.** Each takes its locks in a part that always runs: a query in its `OFFSET`, a write in a `WITH` query, and an expression in a condition before its statement. Beside a `LIMIT` the `OFFSET` is one that the planner can work out.
A function that PostgreSQL inlines keeps its form, and its caller takes the locks.

**Test.** `sql/B-a-functions-query-with-a-limit-may-not-lock-its-table`, `locks_of_unread_tables.sql`.

**Cost.** One call for each table of such a statement.
