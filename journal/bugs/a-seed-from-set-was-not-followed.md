# A seed from SET was not followed

**Showed.** In a fork, a block that drew from `random()` and then made a table skipped values after `SET seed`, or if it computed the text of its change.

**Found by.** It was left open by [the fix for `setseed`](a-seeded-random-skipped-values-in-code-that-changed-the-schema.md).

**Cause.** Only `setseed` told the door its value, and draws were counted only before words such as `CREATE TABLE`.

**Fix.** The door reads the value from the client's `SET`, and hears it from `set_config` and from a function's `SET`. Until it has counted over 10,000 draws, it also counts before any `EXECUTE`, comment or grant.
Code that was not counted, names `random()` and turns out to change the schema is refused: `sql/D-a-computed-schema-change-is-refused-far-from-a-seed`.

**Test.** `seeded_random.sql`, `sql/B-random-skips-values-after-set-seed-in-a-block-that-changes-the-schema`

**Cost.** In a seeded session, code with `EXECUTE` first repeats the draws since the seed twice.

**Afterwards.** Counting draws [gave way to a refusal](code-that-was-run-again-showed-its-first-attempt.md).
