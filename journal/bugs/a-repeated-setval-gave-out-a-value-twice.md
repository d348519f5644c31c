# A repeated setval gave out a value twice

**Showed.** In a fork, a block set a sequence, another session drew 101, and the block made a table. The next draw was 101 again.

**Found by.** It was left open by [the fix for repeated statements](a-repeated-statement-repeated-what-no-rollback-undoes.md).

**Cause.** The `setval` could not be taken back past the other's draw, and the block was run again all the same.

**Fix.** The block then fails with `40001`. Its one `setval` stays, as after any failure on PostgreSQL. Taking back now also follows a sequence round its cycle, which it had mistaken for another's use.

**Not chosen.** Skipping the second `setval`. The draws that followed the first would be made again, with other values.

**Test.** `sql/B-a-setval-is-repeated-after-another-session-has-drawn`, `setval_taken_back.sql`

**Cost.** `sql/D-a-block-cannot-change-the-schema-once-another-session-has-drawn-after-its-setval`

**Afterwards.** So does a block whose branch [is forked between two attempts](code-that-was-run-again-showed-its-first-attempt.md).
