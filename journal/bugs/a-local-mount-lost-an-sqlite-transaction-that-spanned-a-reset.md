# In a local mount, an SQLite transaction that spanned a reset committed and was lost

**How it showed.** Its commit succeeded, and no fork had it or any later one. A busy database was corrupted.

**Found by.** An independent test of the mounts (a model's).

**Cause.** It wrote at the end of the old log, and put the old header in the index. The mount knew nothing of locks.

**Fix.** At a reset the mount reads `/proc/locks`, and refuses changes of a database until each transaction that was open has failed or ended. See [SQLite across a reset](../sqlite-across-a-reset.md).

**Tests.** `TestAnSQLiteTransactionDoesNotOutliveAReset`, `test/bugs/files/A-in-a-local-mount-*sqlite*`

**Cost.** A reset that changes a known file whose size is a multiple of 512 reads that list at least four times. One reading of 477 locks took 37 ms at a load of 190 on 32 cores. The next transaction may fail too.
