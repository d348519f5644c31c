# PL/pgSQL rounded a later `'now'`

**Showed.** In a transaction that the door had begun again, the text `'now'` gave a time after `now()` in a `timestamptz(2)` that `INTO` filled, and as a cursor's argument.

**Found by.** The tester of the SQL door's fixes.

**Cause.** The [check after an assignment](plpgsql-reads-a-later-now-from-text-with-no-cast.md) looked only for the very microsecond, and a cursor's argument had none.

**Fix.** It looks for that time at each precision at which it differs from the client's `BEGIN`. A cursor's argument is checked as an assignment is. Both then fail with `40001`.

**Test.** `TestPLpgSQLConvertsNoLaterNow`, and `test/bugs/sql/B-plpgsql-rounds-a-later-now`.

**Cost.** In such a transaction, assigning a stored time that happens to equal that rounded time of day also fails with `40001`.

**Tried afterwards.** Rounding variables of four types, an array, a loop's variable, `EXECUTE … INTO` and a named argument all failed as they should. A cursor whose name an inner block declares again [still takes a later time](a-cursor-with-an-inner-namesake-takes-a-later-now.md), and [can now fail where it worked](a-cursor-takes-the-argument-types-of-an-inner-namesake.md).
