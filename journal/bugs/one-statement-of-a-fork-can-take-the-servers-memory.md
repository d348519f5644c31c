# One statement of a fork can take the server's memory (open)

**Showed.** A query that aggregates large values holds as much as it likes. The case stops at three values of 100 MB.

**Found by.** The tester of limits, by reading.

**Cause.** `work_mem` bounds sorts and hashes, but not values. PostgreSQL has no limit on a process's memory.

**Not fixed.** No change was built. Watching a process from outside is too slow, since it can take a gigabyte in a second, and SQL shows no other process's size. Lowering each process's limit by `COPY … TO PROGRAM` would have Tine
run programs on the database's machine, and miss parallel workers. An operator can start the server under `ulimit -d`, which binds main too.

**Test.** `test/bugs/sql/C-one-statement-of-a-fork-can-take-the-servers-memory`, which is expected to fail.
