# A migration's merge held up every other

**Showed.** While a merge that had added a column landed 500,000 rows, a merge of one row of another table waited 18 s.

**Found by.** An independent test under load (a model's).

**Cause.** To learn which tables its source has written, a merge looks in every table's versions, and the migration had one of those locked.

**Fix.** Before it lands its rows, a migration announces which branches have versions in the tables that it holds. A record of each branch's first write to each table was rejected: it would cost every write a check, and earlier branches have none.

**Test.** `test/bugs/merges/C-a-migrations-merge-holds-up-merges-of-every-other-table`.

**Cost.** Others still wait while the migration's own DDL runs, which `--lock-limit` bounds.
