# A cast of the user's stopped routines that cast a set

**Showed.** Main had one cast of its own to `int`, and had changed nothing. In a fork's routine, `INSERT … SELECT unnest(ids)::int`, `IN (SELECT unnest(ids)::int)` and `unnest(names)::state` to any enum failed with `0A000`.
In `RETURN QUERY` the error was "structure of query does not match function result type".

**Found by.** Whoever tried to break the fix to [casts of operands of unknown type](an-explicit-cast-of-an-untyped-operand-runs-mains-later-function.md), which caused most of it. `jsonb_array_elements_text(j)::state` was refused before.

**Cause.** Such a cast now has a check. A routine's query without `FROM` keeps its checks in a `CASE`, and that cannot hold a function that returns a set.

**Fix.** A query that returns a set has its checks in `WHERE`, as one with `FROM` does. In `VALUES`, an argument of the function holds them.

**Test.** `TestAnExplicitCastOfAnyOperandNeverRunsMainsLaterFunction`, which gained four statements.

**Cost.** None known. In `VALUES` the cast is still refused if the set is inside a larger operand, or no argument is a variable or has a known type.

**Tried afterwards.** 33 PL/pgSQL functions with sets and casts in assignments, conditions, loops, cursors and inserts gave in a fork what they give on main. Four of them used to be refused.
