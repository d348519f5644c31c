# An added column's default was computed in the scratch database

**Showed as:** earlier rows got the scratch database's role, name and clock. `current_setting('app.tenant')` failed although it was set.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the trial's `attmissingval` was kept as the value.

**Fix:** the trial now only says that the rows share one value. Unless the default is a constant, it is evaluated once through the rewriter, in the session's own transaction. The trial is given the custom settings that the statement names.

**Failed first:** inside a `DO` block the evaluation took up the block's own translation again, and never ended.

**Left:** inside a `DO` block or function the value is computed before the block runs, so it misses a setting that the block itself makes.

**Test:** the script of this name in `test/bugs/assorted`, and `test/sql/testdata/scripts/ddl_defaults.sql`.

**Cost:** one more round trip for such a column.

**Tried afterwards.** Defaults of twenty kinds, in blocks, messages of several statements and on a row host. The fix had broken two things, now mended and in `ddl_defaults.sql`. Outside a transaction block, two `now()` columns of one `ALTER TABLE` or one block differed: a statement's first default now fixes the clock for the rest. And a computed `regclass` or `regtype` was printed without its schema, after which the table could not be read: those keep the trial's value. One that names a table or type of the branch's own did that in 0.4.0 too, and is refused.
