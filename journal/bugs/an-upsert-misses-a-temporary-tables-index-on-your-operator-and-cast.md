# An upsert misses a temporary table's index on your operator and cast

**Showed.** A temporary table had a unique index on `(m ## 2) WHERE m::int = 1`, with a user's operator and cast. In a fork, `ON CONFLICT` with the same words failed with `42P10`.
Before [the fix for a temporary table's definition](a-cast-in-a-temporary-tables-definition-runs-mains-later-function.md) the index could not be made.

**Found by.** Whoever tried to break that fix.

**Cause.** Not traced. The index probably holds a check against main's later functions, which the clause lacks.

**At first it was left.** None was tried. Use a permanent table.

**Fix.** The clause is given the same checks as the index.

**Test.** `test/bugs/sql/D-an-upsert-misses-a-temporary-tables-index-on-your-operator-and-cast`
