# A draft that was passed over broke a constraint at its commit

**Showed.** A transaction locked a row, read a counter and inserted the next number, which succeeded. Its `COMMIT` then failed with `23505`, which on PostgreSQL the lock rules out. A client that repeats only `40001` gave up. Nothing wrong was stored, and no release had it.

**Found by.** An independent test (a model's): once in 14,000 such transactions, while nodes were killed and paused.

**Cause.** A merge, or a door that gets no answer, does not wait for a [draft](../drafts.md). The draft is then replayed, and the door asked whether it was still the sole writer only if the replay succeeded.

**Fix.** It asks after a failure too, and gives `40001` if it is not.

**Test.** `TestDrafts/a_merge`, which had allowed either code.
