# A refresh conflicted over rows that the fork had, in a table without a key that it dropped

**Showed.** Main took a parent's table, which the fork had dropped. The refresh said that rows written to it could not land. So it does in 0.4.0.

**Found by.** `TestRandomSchemaHistories`, while its tables had no key.

**Cause.** `sourceWrote` asks for main's news without the target's layers, so the entries that the target had had already were not cancelled.

**Fix.** For a dropped table the question is asked again, against the table as both sides last had it (`outlastsCancellations`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None. It is still a conflict if main has altered that table since.
