# `DO NOTHING` deadlocks over locked rows of a table without a key (open)

**Showed.** Two transactions each held a row `FOR UPDATE` and inserted the other's with `ON CONFLICT DO NOTHING`. One got `40P01`, where on main neither waits. The table had a unique constraint and no primary key.

**Found by.** Whoever tried to break [the fix](an-insert-does-not-wait-for-the-removal-of-the-row-that-it-meets.md) that caused it.

**Cause.** The insert must wait for a writer of the row. Without a key it has only the row's lock to go by, which `FOR UPDATE` takes too.

**Fix.** None, and none was built. Writers would need one more lock for each row. The earlier fix stays, since the bug that it ended lost a row.

**Test.** The script of this name in `test/bugs/sql`.
