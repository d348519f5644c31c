# A fork skipped an `ELSIF` that read a table

**Showed.** In a fork, an `ELSIF` or a searched `WHEN` of PL/pgSQL whose condition named a table did nothing, and nor did the arms after it. There was no error. No release had this bug.

**Found by.** An independent test of [the fix that caused it](a-functions-query-did-not-lock-a-table-that-it-never-read.md) (a model's).

**Cause.** What must precede such a condition is an empty arm of its own, so it must never be true. The calls that lock the tables were put there, and they are true. That fix's test had only empty arms.

**Fix.** The calls are negated.

**Test.** `sql/A-a-fork-skips-an-elsif-or-when-that-reads-a-table-and-all-after-it`. `tables_in_every_piece.sql` reads a table in each kind of statement, and compares the results with PostgreSQL's.

**Cost.** None.
