# A row host stalled on a domain whose check called an SQL body

**How it showed.** Every new fork's first connection waited.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Selecting an attribute counted as reading a table, so the function was left out, and what needed it was not.

**Fix.** It no longer counts. A function that does read a table, and that another object needs, is made as one that refuses (`TestAHostHasWhatCallsAFunctionThatReadsATable`).

**Test.** `test/bugs/main/C-row-host-stalls-on-a-domain-whose-check-calls-an-sql-body`

**Cost.** Nothing.
