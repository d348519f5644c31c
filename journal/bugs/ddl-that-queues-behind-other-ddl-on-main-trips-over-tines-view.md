# DDL that queued behind other DDL tripped over Tine's view

**How it showed.** `DROP COLUMN` failed with 2BP01.

**Cause.** The rehearsal loosened the view, and the transaction ahead then replaced it.

**Fix.** It locks the table first.

**Test.** `test/bugs/main/D-ddl-that-queues-behind-other-ddl-on-main-trips-over-tines-view`

**Cost.** Nothing.
