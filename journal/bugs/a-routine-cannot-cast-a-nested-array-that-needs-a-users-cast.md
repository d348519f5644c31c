# A routine cannot cast a nested array that needs a user's cast (open)

**Showed.** In a fork's PL/pgSQL, `ARRAY[[v, 1]]::int[]` fails with "ARRAY types mood and integer cannot be matched" if `v` is an enum with a user's cast to `int`. It works on main.

**Found by.** Whoever fixed [other explicit casts](an-explicit-cast-of-an-untyped-operand-runs-mains-later-function.md). It is older than that fix.

**Cause.** Not looked for. The message suggests that the translation parts the `ARRAY` from its cast, which PostgreSQL otherwise applies to each element.

**Not fixed.** None was tried. Cast the element itself.

**Test.** `test/bugs/guards/D-a-routine-cannot-cast-a-nested-array-that-needs-a-users-cast`, marked as open.
