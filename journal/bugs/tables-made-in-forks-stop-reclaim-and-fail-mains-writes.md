# Tables made in forks stopped reclaim, and failed main's writes

**Showed.** With some thousands of tables in live forks, no discarded fork was reclaimed, and transactions on main failed with 53200.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL's lock table is shared and small, and a transaction keeps every lock until it ends. `tine.written` and `tine.usage` read every occupied table in one.

**Fix.** Both read through `tine.glance`, which gives each table's locks back. So does the search for the tables that a deep lineage wrote.

**Test.** `test/bugs/scale/C-tables-made-in-forks-stop-reclaim-and-fail-mains-writes`.

**Cost.** A subtransaction for each table.

**Not done, or wrong at first.** A discard still looks at every other fork's tables, which takes time in proportion to their number.
