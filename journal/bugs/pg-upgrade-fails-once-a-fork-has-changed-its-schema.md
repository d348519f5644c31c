# pg_upgrade failed once a fork had changed its schema

**How it showed.** It stopped in a scratch database, at a function that PostgreSQL 18 has with another signature.

**Found by.** The tester of the operator's tools.

**Cause.** A scratch database takes some built-in functions from the public, and `pg_upgrade` repeats that by signature.

**Fix.** Those rights are recorded in `pg_init_privs`, so no dump has them. A scratch database that has lost them is set up again.

**Test.** `test/bugs/operating/D-pg-upgrade-fails-once-a-fork-has-changed-its-schema`

**Cost.** One that an earlier release set up, and that has not been used since, must be dropped by hand.

The case failed once after the fix, because its node never listened again, and the logs were gone. Other clusters were starting, and one can be given the ports of one that is stopped.
That was not proved. Each case now has a network of its own.

**Tried afterwards.** `pg_upgrade` to the same version showed a regression in the first fix: the rights came back, and the version gave no cause to set up again. A fork's default then ran `pg_stat_get_db_numbackends`.
