# `COPY FROM` failed with 40001 where another statement would be run again

**How it showed.** A trigger with `EXECUTE`, or one that met another writer, failed it.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The data had gone to the backend.

**Fix.** The door keeps up to 4 MiB of a simple query's data, and sends it again. Past that, a new `EXECUTE` text fails with `0A000`, and a lost race with 40001.

**Test.** `test/bugs/assorted/D-copy-fails-with-40001-when-a-trigger-has-execute-or-meets-a-writer`

**Cost.** That memory, for each COPY in progress, and a savepoint.
