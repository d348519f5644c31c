# A reader's sync took a server's SQLite index

**How it showed.** A checkout read its copy of a database, and synced another file. The branch's server lost its connection. If it was in a transaction, it and a new writer overwrote each other.

**Found by.** An independent test (a model's).

**Cause.** The reader had removed the log and its index, and a sync spared those only if the branch had changed them. The mount then let a transaction on the lost index write to the log, beside one on a new index.

**Fix.** A sync [never sends what a reader has done](../an-sqlite-database-is-one-thing.md). A mount refuses writes to a database's files while a lost index or database has a writer.

**Cost.** A checkout reads a database once more if its log is not empty, as does a sync that changes one.

**Tests.** `A-a-sync-from-a-checkout-that-only-read-an-sqlite-database-makes-two-writers-overwrite-each-other`, and the case of rank D that begins the same.
