# A killed server's lock file named another process

**Showed.** A stand-in database that had been killed did not start again while any process of its account had its old id.

**Found by.** Reading. With 32,768 ids, and about 740 new processes and threads a second in the whole suite, each id comes round within a minute.

**Cause.** PostgreSQL asks only whether the process in `postmaster.pid` exists.

**Fix.** The file is removed if that process is seen to work in another directory, and nothing has the old server's shared memory. Otherwise PostgreSQL judges as before.

**Test.** `TestStartsThoughAKilledServersIDIsAnothers`, which fails without the fix. It also checks that a running server keeps its lock.
