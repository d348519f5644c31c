# A parallel restore of partitions deadlocked, and left out rows

**How it showed.** With a fork alive, `pg_restore --jobs 4` into main failed a partition's `COPY` in 9 of 12 runs.

**Found by.** The tester of the operator's tools.

**Cause.** One worker held a partition, and needed its parent to check the rows. Another held the parent for `ALTER TABLE ONLY … ADD PRIMARY KEY`, and Tine's trigger then waited for the partitions, which PostgreSQL leaves alone.

**Fix.** Before such a statement, `tine.lock_partitions` takes the parent and its partitions together. If a partition is busy it lets all go, waits for that one, and starts again. Simply locking the partitions first would have deadlocked with ordinary writers, which lock the parent first.
A restore with more partitions and indexes then showed a second deadlock: the `ALTER INDEX … ATTACH PARTITION` that completes the key locks the whole table, to replace its side tables. It now takes those locks first, in the same way. The first guess, that `ADD PRIMARY KEY` did that, was wrong: its index is not yet valid.

**Test.** `test/bugs/operating/C-parallel-restore-of-partitions-deadlocks-and-leaves-out-rows`, `test/bugs/operating/C-attaching-the-last-index-of-a-key-deadlocks`

**Cost.** The statement still waits for busy partitions. After some twenty tries it goes ahead as before, and a transaction that already holds the parent can still deadlock. While a partitioned table's key is unfinished, attaching an index locks all of the table.

**Tried afterwards.** Building a key in one transaction between writes, and attaching several indexes in one text, held. Attaching one partition's unique index now waits for a reader of another partition, which it did not before.
