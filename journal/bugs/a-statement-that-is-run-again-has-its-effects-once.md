# A SERIALIZABLE transaction's first statement failed on its third attempt

**How it showed.** While testing the repeat of a `COPY`, one with three new `EXECUTE` texts failed with "SET TRANSACTION ISOLATION LEVEL must be called before any query".

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Before a third attempt the door read `statement_timeout` from `pg_settings`. That took a snapshot in the transaction that it had just begun again, before it had lowered the level.

**Fix.** It asks with `SHOW`.

**Test.** `test/bugs/sql/D-a-statement-that-is-run-again-has-its-effects-once`

**Cost.** Nothing.
