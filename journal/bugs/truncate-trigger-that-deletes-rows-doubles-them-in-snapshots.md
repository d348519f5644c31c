# A TRUNCATE trigger that deleted rows doubled them in snapshots

**How it showed.** Each row showed twice.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Tine's trigger recorded every row as gone, and the user's later one had them recorded again.

**Fix.** Writes between Tine's trigger and the truncation are not recorded (`TestWritesOfTruncateTriggersAreRecordedOnce`).

**Test.** `test/bugs/main/B-truncate-trigger-that-deletes-rows-doubles-them-in-snapshots`

**Cost.** If the same transaction has already truncated or altered the table, a trigger's write cannot be placed before or after, and is refused.

**Tried afterwards.** 726 random transactions mixed deferred keys, partitions, rewrites, savepoints, and row and `TRUNCATE` triggers that write the same tables. All 318 forks taken between them kept their rows.
