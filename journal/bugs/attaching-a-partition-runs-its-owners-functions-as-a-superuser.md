# Attaching a partition ran its owner's functions as a superuser

**How it showed.** An index's function, and a domain's check behind a column's missing value, reported `postgres` as their user.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A definer updated the partition's rows, and gave the twin of a truncated table that value as text.

**Fix.** The update runs as the owner, in a security-restricted operation, under the caller's search path. A table with such a missing value is copied instead of traded.

**Test.** `test/bugs/main/A-attaching-a-partition-runs-its-owners-functions-as-a-superuser`

**Cost.** Attaching reads the partition once more. A constant call of an immutable function in an index is still folded by the planner for whoever reads the table, as on plain PostgreSQL.
