# A row that passed through a deferred key hid its holder

**How it showed.** A snapshot lost a row that main later updated.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The passing row left a record for the key, as if it had replaced the holder.

**Fix.** A row that a transaction both brings to a key and takes away leaves no record.

**Test.** `test/bugs/main/B-row-that-passes-through-a-deferred-key-hides-its-holder-from-snapshots`

**Cost.** One more statement for each such row. Histories written before cannot be mended.

**Tried afterwards.** 726 random transactions mixed deferred keys, partitions, rewrites, savepoints, and row and `TRUNCATE` triggers that write the same tables. All 318 forks taken between them kept their rows.
