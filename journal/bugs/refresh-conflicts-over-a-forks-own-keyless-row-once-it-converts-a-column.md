# A refresh conflicted over a fork's own keyless row once it had converted a column

**Showed.** A fork deleted a row of a table without a key, landed, and converted a column. Its refresh said that main's rows could not land.

**Found by.** The tester of clients and migrations.

**Cause.** As [for a dropped table](refresh-conflicts-over-keyless-rows-that-the-fork-had-and-dropped.md), main's copies of the fork's own entries counted as news.

**Fix.** They are cancelled for a rebuilt table too.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
