# Changing a cast's function on main stops all of a fork's routines

**Showed.** Main replaced the function of an explicit cast. An earlier fork could then run no PL/pgSQL, not even `RETURN 7`. Before, it could.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The check of casts in routines](a-cast-in-a-routine-a-default-or-a-list-runs-mains-later-function.md) runs at the start of every body, for every cast, since the type of a variable is not always known. It chose this refusal over a wrong answer.

**Fix.** None tried. Leaving out explicit casts is not enough: `variable::int` may use one. The check could be limited to the types that a body can meet.

**Test.** `test/bugs/guards/D-changing-a-casts-function-on-main-stops-all-of-a-forks-routines`, expected to fail.
