# A bulk upsert kept its literals in a function

**How it showed.** Rows from the 65th got an earlier statement's `'now'`. Each new literal left a function in main's database. `RETURNING currval(…)` gave later rows the last draw.

**Found by.** An independent test (a model's).

**Cause.** The conflict clause was copied into a function that is named by its text, and whose plan reads a literal once.

**Fix.** A clause with any but a few trivial literals goes row by row, as one with a parameter did. So does a statement that returns a call which may see a sequence.

**Cost.** Those are about 6 times slower, by the [earlier measurement](../writes-as-sets.md#upserts). Passing the literals as arguments would need the type that PostgreSQL gives each, and was not built.

**Test.** `B-a-bulk-upsert-writes-an-earlier-statements-now`, `C-each-bulk-upsert-with-a-new-literal-leaves-a-function-on-main`, the script `sets_upserts`.
