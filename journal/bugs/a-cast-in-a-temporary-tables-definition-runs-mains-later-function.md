# A cast in a temporary table's definition ran main's later function

**Showed.** Main replaced a cast's function. An earlier fork made a temporary table whose generated column has that cast, and got the new function's value.

**Found by.** Whoever fixed [other explicit casts](an-explicit-cast-of-an-untyped-operand-runs-mains-later-function.md), by reading.

**Cause.** Casts in a temporary table's definition were not checked. The usual check is `STABLE`, and putting it there had made valid generated columns, indexes and `ON CONFLICT` fail.

**Fix.** A generated column, index or partition key holds an `IMMUTABLE` check (`prepared_unchanged`). PostgreSQL evaluates it whenever it prepares the expression, and folds it away, so `ON CONFLICT` still finds the index.
Defaults and `CHECK`s hold the usual one. The unwritten cast of a default or generated value to its column's type is checked too, and so is what `LIKE` copies.

**Test.** `TestATemporaryTablesDefinitionNeverRunsMainsLaterFunction`, and the script of this name in `test/bugs/guards`.

**Cost.** A definition that holds the check cannot be shown, or copied to a permanent table. At first that was any cast to a type to which you have a cast of your own, as a tester found (`test/bugs/sql/D-a-cast-of-ones-own-hides-a-temporary-tables-definition`).
Now a column of a built-in type gets it only if its own cast is yours. Other operands of unknown type still do.

**Not covered.** PostgreSQL keeps an index's expression and a partition key once it has prepared them. So these may run a function that main replaces while the table exists. Nor is the cast of `ALTER COLUMN … TYPE` or `SET DEFAULT` checked unless it is written.

**Tried afterwards.** Main replaced a cast's function, and none of 14 temporary definitions ran the later one. They had domains, arrays, unwritten casts, and a table made again with another type, in one message or in a block. Those that cast an `int` were accepted, except inside a routine.
[An upsert on such an index](an-upsert-misses-a-temporary-tables-index-on-your-operator-and-cast.md) is open.
