# `'now'` was later than `now()` in a transaction that was begun again

**How it showed.** After a first statement had waited two seconds for a row, `'now'` from stored text or a function was two seconds late.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door repeated a first statement by `ROLLBACK` and `BEGIN`, and PostgreSQL reads that word by its own clock.

**Fix.** At READ COMMITTED a first write has a savepoint instead. Where a transaction is still begun again, a cast of such text fails with 40001, as does a statement that may run a function with such a literal.

**Test.** `test/bugs/sql/B-now-as-text-is-later-than-now-in-a-transaction-that-was-begun-again`

**Cost.** A savepoint for a transaction's first write.

**Tried afterwards.** The refusal hit ordinary code (`code-that-names-the-clock-fails-a-transaction-again-and-again.md`), and misses a conversion with no cast (`plpgsql-reads-a-later-now-from-text-with-no-cast.md`). The script also passes on a row host.
