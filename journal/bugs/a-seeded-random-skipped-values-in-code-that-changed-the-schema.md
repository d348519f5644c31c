# A seeded random() skipped values in code that changed the schema

**Showed.** In a fork, after `setseed`, a block that drew from `random()` and then made a table stored later values than on PostgreSQL.

**Found by.** It was left open by [the fix for repeated statements](a-repeated-statement-repeated-what-no-rollback-undoes.md).

**Cause.** Such code is run several times, and no rollback takes a draw back.

**Fix.** The door hears each `setseed`. Before code whose words may change the schema, the server draws one value and counts how far that is from the seed. Each attempt begins by seeding again and skipping that many (`seeded.go`).

**Not chosen.** Counting before every statement that may be repeated. It takes as long as all the session's draws, so a seeded load would become quadratic.

**Test.** `seeded_random.sql`, `sql/B-a-seeded-random-skips-values-in-a-block-that-changes-the-schema`.

**Cost.** In a seeded session, such a statement repeats all draws since the seed, once and then for each attempt.

**Left.** [`SET seed`](a-seed-from-set-was-not-followed.md) came later. Nothing is counted where a function has a `SET seed` clause. Beyond 100 million draws the count fails, and the values go on from another seed.
