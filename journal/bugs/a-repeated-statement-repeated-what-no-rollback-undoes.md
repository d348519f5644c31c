# A repeated statement repeated what no rollback undoes

**Found by.** An independent test of applications' SQL (a model's), and for `setval` an earlier one.

**Cause.** A fork runs a statement again when its code comes to a new `EXECUTE` or a schema change, or loses a race. It undid the first attempt only by a rollback.

| Showed | Fix |
|---|---|
| Code that fetched from the client's cursor skipped rows, and committed. | Such code is never run again. Its `EXECUTE` waits for the translation, a lost race is `40001`, and a schema change is refused. |
| A block that seeded a new table gave its rows keys 3 and 4. A `setval` by an amount moved twice. | The door hears each use, and sets the branch's own sequence back under a lock, as far as its state shows that nobody else has used it. Temporary sequences are noted beforehand. After a `setval`, `EXECUTE` waits. |
| A rollback undid a first `setval` that code had made. | It is committed at once again, since it can now be taken back. |
| `currval` and `lastval` gave a key of the abandoned attempt. | They are restored. |
| `random()` after `setseed` skipped values. | In such a session `EXECUTE` waits. |
| A column that a block added with `DEFAULT now()` had an earlier attempt's time. | Once a block is seen to change the schema, its attempts share one transaction. |

**Not chosen.** Handing the first attempt's keys to the next needs a place in that list which an `EXCEPTION` block does not roll back, and `last_value` would have to follow it. Setting back without the lock could give out a key twice.

**Test.** `run_again.sql`, and in `test/bugs/sql` the two `A-…-fetches-from-a-cursor-…`, the `B-…-setval-…`, `B-currval-and-lastval-…`, `B-a-block-that-seeds-…` and `B-a-block-that-adds-a-default-of-now-…`.

**Cost.** One more round trip when code that has drawn is run again. A look at `pg_cursors` for each `FETCH` in code. In a session with temporary tables, one more query before code that may `EXECUTE`.

**Afterwards.** More was done for [a seeded `random()`](a-seeded-random-skipped-values-in-code-that-changed-the-schema.md), [`setval`](a-repeated-setval-gave-out-a-value-twice.md) and [a procedure's `now()`](a-committing-procedures-new-column-had-an-earlier-time.md).
