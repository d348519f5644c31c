# A function cannot return or take a catalog's row (open)

**Showed.** In a fork, a function that `RETURNS SETOF pg_class` fails with a mismatch of its return type, and a row of `pg_class` cannot be passed to one. It is not a regression.

**Found by.** Whoever tried the fix for a function's search path.

**Cause.** A fork reads its own copy of the catalog, whose rows have another type. The first guess was the function's `SET search_path`, but it fails without one too.

**Not fixed.** None was tried. Return or pass the columns that you need.

**Test.** `test/bugs/sql/D-a-function-cannot-return-or-take-a-catalogs-row`, marked as open.
