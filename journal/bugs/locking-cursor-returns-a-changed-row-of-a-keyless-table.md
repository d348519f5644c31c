# A locking cursor returns a changed row of a keyless table (open)

**How it shows.** A cursor `FOR UPDATE` of a table with no key returns a row that its transaction has since changed. So does the loop of a `DO` block that is a transaction by itself, for up to a batch of rows of any table.

**Cause.** A keyless row's claim looks only for other transactions' removals. The loop was not traced: it seems that PL/pgSQL fetches ahead, as PostgreSQL's does inside a transaction block.

**Not fixed.** The claim is shared with every write of such a table. No change was tried.

**Test.** `test/bugs/sql/B-locking-cursor-returns-a-changed-row-of-a-keyless-table`
