# An upsert misses an index with CASE, BETWEEN or IN

**Showed.** In a fork, `ON CONFLICT` fails with `42P10` though it repeats the index's words, if they have a `CASE` with no `ELSE`, a `BETWEEN`, or an `IN` of columns. It is not a regression.

**Found by.** Whoever tried to break the fixes to upserts.

**Cause.** Not traced. The clause is compared with the index as PostgreSQL prints it, which is with an `ELSE`, as two comparisons, and as an `OR`.

**At first it was left.** None was tried. Write the clause as `pg_get_indexdef` prints it.

**Fix.** PostgreSQL is [asked](../arbiters.md).

**Test.** `test/sql/testdata/scripts/arbiters_asked.sql`
