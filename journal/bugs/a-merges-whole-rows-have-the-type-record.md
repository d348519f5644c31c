# A MERGE's whole rows had the type record

**Showed.** In a fork, `MERGE … USING wanted s … RETURNING pg_typeof(s)` gave `record`, and PostgreSQL `wanted`. So did the target's row, and the source's in a `SET`.

**Cause.** The source is read once, into a `WITH` query, and `RETURNING` is evaluated over subqueries. The rows of those have no named type.

**Fix.** Each whole-row reference to either side is cast to the type that the binder found. A temporary table's columns are unknown to the binder, so there a subquery leaves PostgreSQL to choose between a column and the row.
