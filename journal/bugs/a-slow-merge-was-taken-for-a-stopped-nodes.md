# A slow merge was taken for a stopped node's

**Seen.** On an overloaded machine, a refresh of a branch with 48,000 constraints failed with `25P03`.

**Cause.** The server ends a transaction that is idle for 12 seconds, to free a stopped node's locks. A merge pinged only while it used a scratch database, but it also reads and compares whole schemas between statements.

**Fix.** A merge has its connection only through `land.connection`, which pings a second after any statement and each second from then on. A frozen node sends nothing, so its timeout is as it was.

The timeout also broke a deadlock that the server cannot see: the merge needs a connection to read a schema, and all of that pool wait for its locks. So there are no pings while that pool is exhausted, nor after five minutes without a statement.

| Option | Why not |
|---|---|
| Ping around each slow step | That was the earlier fix, and it missed some. |
| Send `Flush`, which has no reply and so needs no lock | Any message stops the server's timer, and only `ReadyForQuery` starts it again. A node that then froze would keep its locks. |
| A longer timeout | A stopped node's locks must be gone within 15 seconds. |

**Test.** `TestASlowMergeOutlastsTheIdleTimeout` and `TestAMergeYieldsIfAllTheConnectionsThatItNeedsWaitForIt`, in `internal/rows/store`.

**Cost.** A timer is reset for each statement.
