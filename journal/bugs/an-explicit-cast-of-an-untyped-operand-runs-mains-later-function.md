# An explicit cast of an operand of unknown type ran main's later function

**Showed.** Main replaced a cast's function. In an earlier fork, `m::int` in an SQL function and `max(m)::int` gave the new value.

**Found by.** Whoever fixed [the refusal of all routines](changing-a-casts-function-on-main-stops-all-of-a-forks-routines.md), by trying what it would have left unchecked.

**Cause.** For an operand whose type it does not know, the binder gave only implicit casts. And the new function ignored its argument, so the planner dropped the aggregate, and with it the `WHERE` that held the check.

**Fix.** The binder gives every cast of the user's to that type, and a cast is also checked in planning. The first try put such checks in a temporary table's generated column, index and `ON CONFLICT`, which then failed. Those are left unchecked.

**Test.** `TestAnExplicitCastOfAnyOperandNeverRunsMainsLaterFunction`.

**Cost.** If a cast's function has changed, or is one that a branch may not run, so is refused any cast to that type of a variable, an argument or another value whose type Tine does not know.

**Tried afterwards.** Some seventy statements with casts, beside immutable, volatile and table-reading casts of the user's. With nothing changed on main, only [a routine's cast of a set](a-users-cast-stops-routines-that-cast-a-set.md) was newly refused. After a change the cost reaches a temporary table's columns, and an insert into a table that is partitioned by `k::int`.
