# A batch said that a table was missing after the database crashed

**Showed.** Just after a failover, a batch of statements to prepare failed with `42P01` for a table that exists.

**Found by.** The tester of the core, in a run of the promise check.

**Cause.** Generated views are committed without waiting for the disk, so a crash can lose some that a node still relies on. The door makes them again and repeats the statement,
but it cannot repeat one in the midst of a batch, and then passed the error on in the user's words.

**Fix.** An error about a generated object that is gone becomes `40001`, unless repeats have already failed to mend it.

**Test.** `test/bugs/core/B-a-batch-says-that-a-table-is-missing-after-the-database-crashes`

**Cost.** None.

**Tried afterwards.** A user's own missing table, type or sequence kept its SQLSTATE in a pipeline, and did not become `40001`. No crash was tried.
