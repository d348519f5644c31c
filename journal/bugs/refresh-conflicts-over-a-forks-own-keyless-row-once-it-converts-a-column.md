# A refresh conflicted over a fork's own keyless row once it had converted a column

**Showed.** A fork deleted a row of a table without a key, landed, and converted a column. Its refresh said that main's rows could not land.

**Found by.** The tester of clients and migrations.

**Cause.** As [for a dropped table](refresh-conflicts-over-keyless-rows-that-the-fork-had-and-dropped.md), main's copies of the fork's own entries counted as news.

**Fix.** They are cancelled for a rebuilt table too.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** A conversion, a new serial column, a new key and a dropped column, each while main inserts, deletes or does nothing. The false conflict is gone, and main's insertion is not lost. The fix as first made missed main's deletion of the landed row: after a conversion the refresh had no conflict, and the next merge brought the row back, as it did before the fix.
