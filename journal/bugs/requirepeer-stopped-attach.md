# `requirepeer` in the database's URL stopped attach

**Showed.** The server refused it as an unknown setting.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** pgx lacks the option, [like some others](libpqs-own-options-stopped-attach.md).

**Fix.** Each connection over a Unix socket checks the peer's user before it sends anything. `PGREQUIREPEER`, which was ignored, counts too. Over TCP the option does nothing, as in libpq.

**Still open.** Lists of revoked certificates: `D-sslcrl-in-the-database-url-stops-attach`.

**Test.** `test/bugs/operating/D-requirepeer-in-the-database-url-stops-attach` and `TestRequirepeerChecksWhoseASocketIs`.

**Cost.** None.
