# A refresh neither waited for a reader nor held one up

**How it showed.** In a fork, a transaction read a materialized view twice and got other rows, since `REFRESH` ran as if it were `CONCURRENTLY`.

**Found by.** An independent test of SQL (a model's).

**Cause.** A refresh is a schema change, and those wait only for writers.

**Fix.** It takes `ACCESS EXCLUSIVE` on the view's rows (`runtime_refresh.sql`). [Two earlier attempts](a-refresh-deadlocked-with-a-writer-that-read-the-view.md) failed readers that cannot be run again.
Now the door can repeat every statement that names such a view, a simple `COPY` too, and tells the server when it cannot repeat one. Only those still read the old rows.
A refresh whose transaction has already changed the schema passes a reader that is waiting for it, where the two would deadlock. One that has waited sees what was committed meanwhile, which PostgreSQL's does not.

**Test.** `sql/B-a-refresh-neither-waits-for-a-reader-nor-holds-one-up`, `sql/B-a-copy-or-a-reader-that-writes-meets-a-refresh`, `refresh_and_readers.sql`. What is left is `sql/B-a-procedure-that-has-committed-reads-past-an-open-refresh`:
its translation names the old table, and cannot be replaced while it runs.

**Cost.** A refresh asks every node for its readers. In a block, a read of such a view takes a savepoint. Where the schema has one, a short statement precedes each `FETCH`, in the same trip.

**Tried afterwards.** Letting those readers wait too, and fail if the refresh commits. The open case then passed. But the procedure stopped with `40001`, its earlier commits kept, and the `FETCH` found its cursor dead,
so `sql/D-a-copy-a-procedure-or-a-fetch-that-waits-for-a-refresh-fails` failed. That is no refusal that changes nothing, and it was taken out. The rows that they read now are the last committed ones.
To go on after the wait, a refresh would have to keep the view's table.
