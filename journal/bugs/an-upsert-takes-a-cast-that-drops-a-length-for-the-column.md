# An upsert takes a cast that drops a length for the column

**Showed.** For a `varchar(20)` with an index, a fork accepts `ON CONFLICT ((v::varchar))`, which PostgreSQL refuses with `42P10`. So it is with `char` and `numeric`. The values are equal, so no wrong row is met. It is not a regression.

**Found by.** Whoever tried to break [the fix for a needless cast](an-upsert-misses-an-index-on-an-array-or-a-needless-cast.md).

**Cause.** A cast to the column's own type with no modifier counts as none (`uncast` in `rules/infer.go`).

**At first it was left.** None was tried. Name the column without the cast.

**Fix.** PostgreSQL is [asked](../arbiters.md).

**Test.** `test/sql/testdata/scripts/arbiters_asked.sql`
