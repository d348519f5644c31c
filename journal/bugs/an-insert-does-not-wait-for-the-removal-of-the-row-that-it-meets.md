# `DO NOTHING` did not wait for the removal of the row that it met

**Showed.** A worker had deleted a job and not yet committed. A producer's insert of that key was skipped at once, and the job was lost.

**Found by.** The tester of the clients and connectors.

**Cause.** A row that was there was returned with no look at who was writing it.

**Fix.** If the row may be locked, a write of it is made and undone, which waits for a real writer, and the row is looked for again. Waiting for its lock was the first idea, but would have made producers wait for every `FOR UPDATE`.

**Test.** The script of this name in `test/bugs`, and `sql/B-do-nothing-waits-for-a-writer-and-no-other`.

**Cost.** A second probe for each skipped row; not measured. In a table without a key, it waits for `FOR UPDATE` too.

**Tried afterwards.** Scripted interleavings against main, on PostgreSQL 18 and on a row host with 15, with inherited, own, partitioned and keyless tables; and six sessions inserting, updating and deleting four keys. No row was lost or doubled. Without a key it can now [deadlock](do-nothing-deadlocks-over-locked-rows-of-a-table-without-a-key.md).
