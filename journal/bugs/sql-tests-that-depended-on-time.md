# SQL tests that depended on time

Only the last was seen to fail, once. The causes come from reading.

| Test | The race | Now |
|---|---|---|
| Those of `rows/sql/rewrite` that count what an added index spares | A statement waits 2 s for the index to fill, and then runs without it. | In tests it waits two minutes. |
| Those there that set up stale statistics | Autovacuum could analyze the tables in between. | It is off on that server. |
| A script's `@waits` | It waited for the number of waiters to rise, and counted autovacuum. One that left meanwhile hid the new one. | It waits for a new client's process. |
| Two of `rows/store` about a standby | A cut that took a second was taken to show that commits wait for a standby. | They wait until one does. |
| `TestALargeHistoryIsIndexedLater` | `VACUUM` left an old row but removed its TOAST value. With another test's transaction open, `CREATE INDEX` took in that row, and found a chunk missing. | It has its own server, and waits for older snapshots to end. |
