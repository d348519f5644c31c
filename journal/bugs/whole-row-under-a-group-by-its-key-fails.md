# A whole row under a `GROUP BY` of its key failed

**How it showed.** `SELECT to_jsonb(t), count(*) … GROUP BY t.id` failed with 42803, and so did grouping by an alias of the key.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Only named columns were added to the grouping, and a result's name was not followed.

**Fix.** The row is added too, or taken from an aggregate if a column has no equality. Names of results are followed.

**Test.** `test/bugs/migrations/D-whole-row-under-a-group-by-its-key-fails`

**Cost.** Nothing.
