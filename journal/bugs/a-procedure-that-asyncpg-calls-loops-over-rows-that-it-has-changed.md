# A procedure that asyncpg called looped over rows that it had changed

**Showed.** In a fork, a procedure's `FOR UPDATE` loop ran three times where main's ran once. asyncpg's first `VACUUM`, `CREATE INDEX CONCURRENTLY` or `CALL` of a procedure that commits failed.

**Found by.** The tester of clients.

**Cause.** asyncpg prepares with Flush, and not Sync. The door took that for an open transaction, so it put statements of its own before one that must come first.

**Fix.** Before a command runs, the door ends a batch that has only prepared statements. Queries and writes are left as they were.
The first try did so only in a fork. Its test showed that main failed too, on a connection that another client had written through.

**Test.** `TestProtocol`, the script of this name in `test/bugs/sql`, `D-asyncpg-cannot-build-an-index-concurrently-or-call-a-procedure-that-commits` and `main/D-asyncpg-cannot-build-an-index-concurrently-on-main-after-another-client-has-written`.

**Cost.** One round trip for a command that is prepared that way.

**Tried afterwards.** With asyncpg, `VACUUM`, a concurrent index, procedures, failing batches, timeouts, settings and advisory locks held, on main and in a fork.
