# No earlier fork could be opened after pg_upgrade

**How it showed.** After `pg_upgrade` from 15 to 18, each connection to an earlier branch failed with `unrecognized configuration parameter "force_parallel_mode"`.

**Found by.** The tester of the operator's tools.

**Cause.** A cut keeps main's settings by name, and PostgreSQL 16 renamed that one. The test of `pg_upgrade` did not go through the door.

**Fix.** A cut does not keep it, and it is ignored in those that do.

**Test.** `test/bugs/operating/C-no-fork-can-be-opened-after-pg-upgrade`

**Cost.** A fork has the server's current value of it.
