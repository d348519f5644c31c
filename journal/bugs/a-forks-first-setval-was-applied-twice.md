# A fork's first `setval` was applied twice

**Showed.** A block moved a sequence on by 100 and then ran an `EXECUTE`. In a fork the sequence moved by 200. No release had this bug.

**Found by.** An independent test of [the fix that caused it](a-forks-first-setval-was-unseen-until-it-committed.md) (a model's).

**Cause.** The door runs a statement again once it has translated a new text, or after a lost race. The first attempt's `setval` had been committed on another connection.

**Fix.** That fix is undone for a statement that runs the user's code and has not committed. It sets the position in its own transaction, as in 0.6.0. Having `EXECUTE` wait for its translation was not built: a schema change or a lost race would still repeat the statement.

**Test.** `sql/B-a-forks-first-setval-is-applied-twice-if-its-block-also-executes`.

**Cost.** A rollback undid such a `setval`, until the door learned to [take an attempt back](a-repeated-statement-repeated-what-no-rollback-undoes.md). That replaced this fix.
