# ACCESS SHARE held up an index or a comment

**Showed.** In a fork, `CREATE INDEX` and `COMMENT ON COLUMN` waited for the lock that `pg_dump` takes. No release has this.

**Found by.** An independent test of the fixes to SQL (a model's).

**Cause.** A table counted as altered if its columns' descriptions differed at all. Those hold comments, and ids that a table's first change fills in.

**Fix.** Only what `ALTER TABLE` sets is compared.

**Test.** `lock_first.sql`.

**Cost.** None.
