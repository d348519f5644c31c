# Work failed at once on a full server

**Showed.** With `max_connections = 100`, statements and logins got `53300` long before `wait_seconds`, and forks and merges a 503, with no fault.

**Found by.** Run 45b of [the promise check](../promise-checks.md), once a second reader (a model) had made its judge stricter.

**Cause.** Only the SQL doors' pools waited for room. Tine's own, which read catalogs, take cuts and merge, passed the server's refusal on. Three nodes' pools can be larger than such a server.
The same refusal was taken for a host that does not answer, for a lost route to the primary, and for a login's lack of rights in another database, after which cuts kept PostgreSQL's defaults in place of the server's. The last two were only read.

**Fix.** All of Tine's own connections come from `rows/conns`, which waits up to 30 s for room, or for one of the pool's own. The pools of row hosts' followers and of kept answers now shed idle connections too.
A hook in pgx's dialling was weighed, but a caller that waits there cannot take a connection that comes back to its pool.

**Test.** `test/bugs/scale/D-work-fails-at-once-on-a-server-that-is-full-for-a-moment`.

**Cost.** On a server that stays full, such work fails after 30 s and not at once.
