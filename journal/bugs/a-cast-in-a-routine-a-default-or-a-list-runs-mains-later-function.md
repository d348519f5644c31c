# A cast in a routine, a default or a list ran main's later function

**How it showed.** Main replaced a cast's function. An earlier fork got the new value in PL/pgSQL, in a column's default, in `SET (a) = (SELECT …)`, and through an inlined callee.

**Found by.** A tester of the fix named under Cause.

**Cause.** The checks, like [the one made in planning](a-cast-runs-mains-later-function-that-ignores-its-argument.md), cover the conversions that the binder sees, and it saw none of these.

**Fix.** The binder notes the casts of a default and of a subquery's results. Each PL/pgSQL body checks every function that a cast may reach. The first try for defaults looked for the cast by its types, which the binder does not keep for the user's own.

**Test.** `test/bugs/guards/B-a-cast-in-a-routine-a-default-or-a-list-runs-mains-later-function`

**Cost.** Once main changes a function behind any cast of the user's, earlier forks run no PL/pgSQL. While there is such a cast, each call makes one more query.

**Tried afterwards.** PL/pgSQL that uses no cast was stopped by [a change to a function whose name is only part of a word](function-named-within-a-word-of-a-cast-stops-a-forks-routines.md), since mended. The cost above has [an open case](changing-a-casts-function-on-main-stops-all-of-a-forks-routines.md).
