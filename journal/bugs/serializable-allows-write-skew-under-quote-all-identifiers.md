# SERIALIZABLE allowed write skew under `quote_all_identifiers`

**How it showed.** Both transactions of a write skew committed.

**Cause.** `tine_run.items_written` matched printed names with a pattern, and found no writes once they were quoted.

**Fix.** The function holds that setting off. A join with `pg_class` would miss a side table that is younger than the transaction's snapshot.

**Test.** `test/bugs/assorted/B-serializable-allows-write-skew-under-quote-all-identifiers`

**Cost.** Nothing.
