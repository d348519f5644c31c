# An SQLite transaction overwrote what a merge had landed

**How it showed.** A transaction had read its database when a merge or rebase edited that. It then committed, and the landed row was gone.

**Found by.** An independent test of the latest fixes (a model's).

**Cause.** A merge waits for no lock, and only a reset cut transactions.

**Fix.** A default mount that learns of another's edit of a database which it has locked cuts the transaction, [as a reset does](../sqlite-across-a-reset.md). It blanks the journal, or the next transaction would roll that back over the edit.
It may learn late, so each commit to the database, its log or its journal names the version that it knows. It brings that up to date before the first lock, so an earlier edit cuts nothing.

To have the merge wait for the lock was not built: a connection in WAL mode holds one for as long as it is open.

**Tests.** `TestARebaseThatOvertakesATransactionVoidsItsJournal` and `test/bugs/files/A-an-sqlite-transaction-*-overtakes-*`

**Cost.** A mount with no lease asks one more question as a transaction begins.
