# A STABLE function read an empty table while main rewrote it

**How it showed.** A snapshot counted none of its ten rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Such a function's snapshot is older than its locks, and rewrites were checked for only above READ COMMITTED.

**Fix.** Every read checks, for the tables that its transaction has locked (`unseen.sql`). The door runs the statement again.

**Test.** `test/bugs/main/B-stable-function-in-a-fork-reads-an-empty-table-when-main-rewrites-it`

**Cost.** Each read looks at one more sequence. While a transaction older than the last rewrite is open, it also scans `tine.rewrites`.
