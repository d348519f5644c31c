# A new expression over a new column could not land

**How it showed.** The merge was refused with `column … does not exist`.

**Cause.** `Build` went in column order, so `SET EXPRESSION` preceded the `ADD`.

**Fix.** It drops expressions, changes types, adds columns and sets expressions, in that order.

**Test.** `test/bugs/migrations/D-new-expression-over-a-new-column-cannot-land`.

**Cost.** None.
