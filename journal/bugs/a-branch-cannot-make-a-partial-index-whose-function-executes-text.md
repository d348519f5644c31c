# A branch could not make a partial index whose function executes text

**How it showed.** `CREATE INDEX … WHERE f(a)` was refused after some 20 seconds if `f` had an `EXECUTE`. It passed before [the fix](a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md) that computes conditions. `CREATE TABLE AS`, `CREATE MATERIALIZED VIEW` and `ADD CHECK` failed in the same way.

**Found by.** The tester of the fix to indexes on functions.

**Cause.** A text is translated for one generation of the schema, and the statement is run again. Each run planned the change anew, and so entered a generation of another name and missed the text again, until the limit of 256.

**Fix.** A statement keeps its plan while it is run again for a text (`planChange` in `rewrite/alter.go`), as a change inside a `DO` block already did.

**Test.** `test/bugs/merges/D-a-branch-cannot-make-a-partial-index-whose-function-executes-text` and `test/bugs/migrations/D-a-schema-change-cannot-call-a-function-that-executes-text`. The extended protocol, several statements in one query, a rollback, a temporary table and a new column's default also gave main's results.

**Cost.** A session holds the plan until its next statement.

**Wrong guess.** That the step was not repeated once its text had been translated. Passing over the miss would have accepted an index that fails on a row.

**Tried afterwards.** A tester called functions with `EXECUTE` from new tables, materialized views, conversions, defaults, generated columns, checks and indexes. The texts ran as the branch's role and saw only its rows, and main's row stayed as it was. Tine's own tables, `pg_authid`, files and a change of role were refused. Savepoints, a changed search path and a statement repeated in one query gave main's results.
