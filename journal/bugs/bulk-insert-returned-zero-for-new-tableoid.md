# A bulk insert returned 0 for `new.tableoid`

**How it showed.** `INSERT … SELECT … RETURNING new.tableoid` gave 0 in a fork.

**Found by.** An independent test (a model's).

**Cause.** The refusal of a written row's `tableoid` applied only if the name led to a table, and `new` and `old` lead to none.

**Fix.** Outside a routine, those are refused too.

**Cost.** None.

**Test.** `B-a-bulk-insert-returns-zero-for-new-tableoid`.
