# Forks that read their catalogs at once wedged the node

**How it showed.** Eight forks with different schemas read `pg_tables` together, and hung. The node took no connection to main or a new fork until it was restarted.

**Found by.** The tester of the core.

**Cause.** Each held one of the eight connections of Tine's own pool, and needed a second to set up a scratch database.

**Fix.** The connection is given back while the scratch database is read.

**Test.** `test/bugs/core/C-forks-that-read-their-catalogs-at-once-wedge-the-node`.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. It also passed three times on PostgreSQL 15, where the readers took at most 4 of their 40 seconds.
