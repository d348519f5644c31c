# An SQLite reader saw both sides of a reset

**How it showed.** One transaction read a table from before a reset, and another from after it.

**Found by.** An independent test of the mounts (a model's).

**Cause.** Only the writes of a cut transaction were refused.

**Fix.** A default mount marks the locks that are held when a move or merge changes the database. Until they end, the file's attributes are not cached. So the kernel asks before each `read`, and the holder's fail with `ESTALE`.

**Tests.** `TestATransactionThatOnlyReadsGetsNothingFromAfterAReset` and `test/bugs/files/B-an-sqlite-transaction-that-only-reads-sees-both-sides-of-a-reset`

`TestAWriteThatAResetHasBarredIsNotRead` read by the cut descriptor, which is now refused. It reads the same pages by another, opened before the write.

**Left.** [Local mounts](../sqlite-across-a-reset.md#left). By reading, also reads through a mapping, and programs that the mount process cannot see, in WAL mode or with several connections.

**Cost.** A process's connections share its locks, so its others fail too until that transaction has ended.
