# An upsert misses an index on a numeric with no scale

**Showed.** In a fork, `ON CONFLICT ((n::numeric(10)))` fails with `42P10` beside an index on just that. It worked before [casts were compared](an-upsert-overwrites-a-row-that-it-meets-in-an-index-on-a-cast.md).

**Found by.** Whoever tried to break [the fix for a needless cast](an-upsert-misses-an-index-on-an-array-or-a-needless-cast.md).

**Cause.** Modifiers are compared as they are spelled, and PostgreSQL prints the index's as `(10,0)`.

**At first it was left.** None was tried. Write `numeric(10,0)`.

**Fix.** PostgreSQL is [asked](../arbiters.md).

**Test.** `test/sql/testdata/scripts/arbiters_asked.sql`
