# A new expression over a new column could not land

**How it showed.** The merge was refused with `column … does not exist`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `Build` went in column order, so `SET EXPRESSION` preceded the `ADD`.

**Fix.** It drops expressions, changes types, adds columns and sets expressions, in that order.

**Test.** `test/bugs/migrations/D-new-expression-over-a-new-column-cannot-land`.

**Cost.** None.
