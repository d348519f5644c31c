# A second migration of a table stopped row hosts until it ended

**Showed.** Main made or altered a table, and at once began a long transaction that locked it, as two migrations in a row do. No row host followed any table until that ended, so no new fork could connect.

**Found by.** Reading, while tracing [the hosts' wait for each other](two-row-hosts-waited-ten-seconds-for-each-other.md) (a model's).

**Cause.** A locked table was passed over only if all that the host lacked was rows. Copying it, asking its size, and spelling its side tables' indexes and defaults each need a lock, and failed the whole pull.

**Fix.** A table that needs a copy falls behind while it is locked. If its side tables are locked too, its layout is read without their indexes, and read again once the lock has gone (`follow/locked.go`).
Spelling those indexes from the catalogs was not tried: any difference from PostgreSQL's text would have hosts drop and rebuild them.

**Test.** `test/bugs/scale/C-a-second-migration-of-a-table-stops-row-hosts-until-it-ends`, `TestALockedTableThatAHostHasYetToCopyHoldsUpNoOther` and `TestATableThatIsLockedJustBeforeItsCopyHoldsUpNoOther`.

**Cost.** Up to two reads of `pg_locks` by each host for each change of main's schema, and two more for each pull while such a lock lasts.
