# A procedure's COMMIT set FOUND

**Showed.** In a fork, `FOUND` was true and `ROW_COUNT` 1 after any `COMMIT` in a procedure or block. So `DELETE …; COMMIT; EXIT WHEN NOT FOUND` never left its loop. In code that changes the schema, `ROLLBACK` set `ROW_COUNT` to 0.

**Found by.** Comparing with PostgreSQL, after a reading had suspected the second.

**Cause.** Tine put a `PERFORM` before each `COMMIT`, and a `SET` after such a `ROLLBACK`.

**Fix.** Both are the condition of an empty `IF`. The `SET` stays in a body that never names `ROW_COUNT`, since it takes no snapshot.

**Test.** `row_count_across_commits.sql`

**Cost.** A body that changes the schema and names `ROW_COUNT` cannot choose an isolation level just after a `ROLLBACK`.
