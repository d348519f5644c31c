# A refused SQLite transaction wrote its old pages back

**How it showed.** In a local mount, stepped-over rows came back: with `journal_mode = MEMORY`, with an open cursor, with `locking_mode = EXCLUSIVE`, or if the mount process died after the reset.

**Found by.** A model's reading, and then a test of each.

**Cause.** One refused write was taken for the end of the transaction. And the mount's journal did not say which databases had been cut.

**Fix.** Outside WAL mode the bar stands until the process is seen with no lock, or begins anew. SQLite looks for a hot journal at each beginning, and only then with no write lock. So the kernel may not keep that name meanwhile.
The journal marks such a database, and an heir takes any transaction in it for a cut one.

**Test.** `TestACutTransactionBringsNothingBack`

**Cost.** A connection with `locking_mode = EXCLUSIVE` must be opened again after a reset, as in a default mount.
