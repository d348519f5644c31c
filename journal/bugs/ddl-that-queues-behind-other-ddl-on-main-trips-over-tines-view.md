# DDL that queued behind other DDL tripped over Tine's view

**How it showed.** `DROP COLUMN` failed with 2BP01.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The rehearsal loosened the view, and the transaction ahead then replaced it.

**Fix.** It locks the table first.

**Test.** `test/bugs/main/D-ddl-that-queues-behind-other-ddl-on-main-trips-over-tines-view`

**Cost.** Nothing.
