# A page failed if its index named a json column

**Showed.** With an index on `(created, (payload ->> 'kind'))`, a fork's `ORDER BY created LIMIT 1` failed with "could not identify an equality operator for type json".

**Found by.** An independent test (a model's).

**Cause.** A walk lets conditions through to its layers by partitioning on every column that the index names. A b-tree can name columns with no order, in an expression, a predicate or `INCLUDE`.

**Fix.** The plan's outline says which columns surely sort, through domains and arrays. The others are left out, and such a walk notes no start.

**Cost.** A condition on such a column, or on a composite, is tested after the layers have been merged. Not timed.

**Test.** `test/bugs/sql/D-a-page-fails-if-its-index-names-*`.
