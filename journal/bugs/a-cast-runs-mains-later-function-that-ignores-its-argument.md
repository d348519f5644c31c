# A cast ran main's later function, if that ignored its argument

**How it showed.** Main replaced a cast's function by `SELECT 2`. An earlier fork's `INSERT … VALUES` stored 2, where its own function gives 1.

**Found by.** Whoever fixed [rows in composite columns](any-cast-on-main-stops-forks-writing-a-row-to-a-composite-column.md), while testing that.

**Cause.** Outside a query, the check that main has not changed the function is wrapped round the cast's argument. PostgreSQL inlines the function, and drops an argument that it does not use.
The first guess was that another pass had overwritten the wrapper, but the server's log showed it in place.

**Fix.** A second check is immutable, so the planner makes it before it inlines anything. Wrapping the cast's result was weighed, but the casts of a row's fields have no result to wrap.

**Cost.** Such a statement is refused even if it would have converted no value.

**Test.** `test/bugs/guards/B-a-cast-runs-mains-later-function-that-ignores-its-argument`

**Tried afterwards.** It held for `UPDATE`, `ON CONFLICT`, `VALUES`, views, and statements that an earlier and a later fork had both prepared. The first fix missed five forms, as did the code before it: a function that the cast's function calls, `SET (a) = (SELECT …)`, a default, and in PL/pgSQL an assignment and the cast of a parameter.
