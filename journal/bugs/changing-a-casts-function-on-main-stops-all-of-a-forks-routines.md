# Changing a cast's function on main stops all of a fork's routines

**Showed.** Main replaced the function of an explicit cast. An earlier fork could then run no PL/pgSQL, not even `RETURN 7`. Before, it could.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The check of casts in routines](a-cast-in-a-routine-a-default-or-a-list-runs-mains-later-function.md) runs at the start of every body, for every cast, since the type of a variable is not always known. It chose this refusal over a wrong answer.

**Fix.** That check leaves out explicit casts, which PL/pgSQL never applies unasked. `variable::int` now [has a check of its own](an-explicit-cast-of-an-untyped-operand-runs-mains-later-function.md).

**Still open.** A change behind an implicit or assignment cast stops every body as before. To narrow that needs the type of each variable and of each record's field, and a wrong guess is a wrong answer.

**Test.** `test/bugs/guards/D-changing-a-casts-function-on-main-stops-all-of-a-forks-routines`. What is open: `test/bugs/guards/D-changing-an-assignment-casts-function-stops-all-of-a-forks-routines`.
