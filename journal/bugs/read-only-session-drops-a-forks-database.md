# A read-only session dropped a fork's database

**How it showed.** `DROP DATABASE` succeeded under `default_transaction_read_only`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door runs that statement itself, and asked only whether the branch is a snapshot.

**Fix.** It asks the server for `transaction_read_only` before `CREATE` or `DROP DATABASE`, and first waits for the earlier statements of a pipeline.

**Test.** `test/bugs/assorted/A-read-only-session-drops-a-forks-database`

**Cost.** One round trip for each such statement.
