# A cast in a temporary table's definition runs main's later function (open)

**Showed.** Main replaced a cast's function. An earlier fork made a temporary table whose generated column has that cast, and got the new function's value.

**Found by.** Whoever fixed [other explicit casts](an-explicit-cast-of-an-untyped-operand-runs-mains-later-function.md), by reading.

**Cause.** Casts in a temporary table's definition are not checked against main's later function.

**Not fixed.** Putting the check there made valid generated columns, indexes and `ON CONFLICT` fail, so it was taken out. Cast in the statement that writes the table.

**Test.** `test/bugs/guards/B-a-cast-in-a-temporary-tables-definition-runs-mains-later-function`, marked as open.
