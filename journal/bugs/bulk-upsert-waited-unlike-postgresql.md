# A bulk upsert did not wait as PostgreSQL does

**How it showed.** `DO NOTHING` of 200 rows skipped one that an open transaction had deleted. Both committed, and the row was gone. And two `DO UPDATE`s that took their keys in order deadlocked.

**Found by.** An independent test (a model's).

**Cause.** After 64 rows, a set looked for the existing ones in a snapshot, which waits for nobody. For an update it locked all of those before any new key.

**Fix.** A set never waits: after 50 ms it is undone, and its rows are taken in order. `DO NOTHING` goes as a set only while no other transaction has written the table. Locking the rows that it finds was rejected, since PostgreSQL does not.

**Cost.** Such an upsert goes row by row, which was 6 to 13 times slower when [sets](../writes-as-sets.md#upserts) were measured.

**Test.** `B-a-bulk-do-nothing-skips-a-row-that-an-open-transaction-has-deleted`, `D-upserts-that-take-their-keys-in-order-deadlock`.
