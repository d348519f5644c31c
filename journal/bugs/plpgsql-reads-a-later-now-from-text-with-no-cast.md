# PL/pgSQL read a later `'now'` from text with no cast

**Showed.** In a transaction that the door had begun again, `SELECT due INTO at`, from the text `'now'` into a time, gave a time after `now()`.

**Found by.** The tester of SQL.

**Cause.** PL/pgSQL converts the value itself, by the server's clock, and the rewriter sees no cast to guard.

**Fix.** In such a transaction it fails with `40001`, as a cast does. An expression that is assigned to a time, or returned as one, is checked beforehand. Any other target that may hold a time is checked afterwards,
for the very microsecond at which the door began again, which no other way can give.

Marking every function that might convert was rejected: `EXECUTE … INTO` a time is common, and such a refusal has hit ordinary code before.

**Test.** `TestPLpgSQLConvertsNoLaterNow`, and `test/bugs/sql/B-plpgsql-reads-a-later-now-from-text-with-no-cast`.

**Cost.** One look at a setting after each such assignment. If the day has changed since the client's `BEGIN`, any such assignment of a date fails in a transaction that was begun again.

**Tried afterwards.** 33 blocks and functions that assign times, arrays, rows and fields gave in a fork what they give on main, but for two that assign a record's field whose type changes, which failed before too.
A target that rounds and a cursor's argument still got a later time, which is [fixed](plpgsql-rounds-a-later-now.md).
