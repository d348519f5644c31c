# A merge that brought code failed an engineer's GRANT

**Showed.** A `GRANT` on main, on a table that the merge did not touch, waited for the merge and then failed: "tuple concurrently updated". So it does in 0.4.0. A merge could fail the same way.

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** If a superuser owns the tables, `tine.hand_over` grants the merge's stand-in every table. PostgreSQL fails the second of two changes to a row of `pg_class`, and a `GRANT` takes no lock that would make it wait.

**Fix.** The merge takes an advisory lock, which `GRANT`, `REVOKE` and `CREATE TRIGGER` share before they start. It also locks each table as a reader does, which holds off `ALTER TABLE`, `DROP` and `TRUNCATE`.
Rights from `pg_read_all_data` would need no grants, but reach Tine's own tables.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** Such a merge waits for any open transaction on main that has run one of those statements.

**Second fix.** `ALTER VIEW`, `ALTER SEQUENCE` and `ALTER TABLE … SET (fillfactor)` still failed: `C-merge-that-brings-code-fails-an-engineers-change-of-options`. The merge now takes a reader's lock on views and sequences too, by preparing a query that it never plans.
`ALTER SEQUENCE` shares the advisory lock, and so does an `ALTER TABLE` whose query has `SET (` or `RESET (` in it. If every `ALTER TABLE` did, such a merge would wait for any long `VALIDATE CONSTRAINT`.

**Not covered.** Other statements that change that row under a weak lock, and `SET (…)` inside a function, whose text the event trigger does not see.

**Tried afterwards.** A merge that brings code landed beside an unfilled materialized view, a view over a policy that reads itself, and an unlogged sequence, and another role could still alter its sequence and options. The test of options passes on PostgreSQL 15.
