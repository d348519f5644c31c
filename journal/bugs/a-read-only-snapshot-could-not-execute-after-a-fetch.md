# A read-only snapshot could not execute after a fetch

**Showed.** In a fork, at `REPEATABLE READ READ ONLY`, a function that had fetched from the client's cursor failed with `40001` at its `EXECUTE`. 0.6.0 ran it again, and skipped rows.

**Found by.** An independent test (a model's) of [the fix that spares cursors](a-repeated-statement-repeated-what-no-rollback-undoes.md).

**Cause.** Such code waits for its translation to appear in a table. An old snapshot sees a new row only through `tine_run.latest`, which writes.

**Fix.** For such a transaction the door also loads the answers into a second table by `COPY FREEZE`, whose rows every snapshot shows. That needs a `TRUNCATE`, so the reader gives up its lock after each look.

**Not chosen.** Running the code again after an absolute `FETCH` would pass the case, and no loop. A function for each answer would be seen too, but would put the text where main's roles can read it.

**Test.** `read_only_execute.sql`, `sql/D-a-read-only-snapshot-cannot-execute-after-a-fetch-from-the-clients-cursor`

**Cost.** A `TRUNCATE` for each new text in such code. While something else holds that table, as a dump of a managed main can, the code waits 15 s and then fails as before.
