# A crash gave a full branch its limit anew

**How it showed.** After a crash of its server, a fork that was at its `--max-bytes` took as many rows again.

**Found by.** An independent test of clients' records under faults (a model's).

**Cause.** The table that counts them, `tine_run.written`, was unlogged.

**Fix.** It is logged. An existing one is changed when the runtime is next installed.

**Test.** `sql/D-a-crash-of-the-database-gives-a-full-branch-its-limit-anew`

**Cost.** One more logged row for each 256 kB that a branch writes.
