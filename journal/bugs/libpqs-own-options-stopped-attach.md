# libpq's own options in the database's URL stopped attach

**How it showed.** `keepalives`, `gssencmode=disable` and the like made attach fail with the server's error.

**Found by.** The tester of the operator's tools.

**Cause.** pgx sends the keys that it does not know to the server, as settings.

**Fix.** In part. Those that change neither where a connection leads nor how safe it is are dropped. `hostaddr` and the bounds on TLS's version are carried out. So, since, is [`requirepeer`](requirepeer-stopped-attach.md). The rest, such as `sslcrl`, are still refused.

**Test.** `test/bugs/operating/D-libpqs-own-options-in-the-database-url-stop-attach`, `D-hostaddr-in-the-database-url-stops-attach` and `TestHostaddrChoosesTheAddressAndKeepsTLS`.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
