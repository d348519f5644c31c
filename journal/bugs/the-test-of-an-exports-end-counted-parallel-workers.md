# The test of an export's end counted parallel workers

**How it showed.** `TestAnExportEndsWithItsNodeButNotWithASlowReader` failed once on PostgreSQL 15, with six locks on its table where it expected two.

**Found by.** A full run of the tests.

**Cause.** The test. With an `ANALYZE` added, each of its two exports had two parallel workers, which hold the lock too. Autovacuum can analyze the table first.

**Fix.** It counts exports, with each worker as its leader, and leaves autovacuum out.

**Test.** That test.

**Cost.** None.
