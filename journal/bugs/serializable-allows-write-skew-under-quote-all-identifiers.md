# SERIALIZABLE allowed write skew under `quote_all_identifiers`

**How it showed.** Both transactions of a write skew committed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine_run.items_written` matched printed names with a pattern, and found no writes once they were quoted.

**Fix.** The function holds that setting off. A join with `pg_class` would miss a side table that is younger than the transaction's snapshot.

**Test.** `test/bugs/assorted/B-serializable-allows-write-skew-under-quote-all-identifiers`

**Cost.** Nothing.
