# A busy stock server let nobody into a real database

**Showed.** With `max_connections = 100`, every login to a real database got `53300` for up to two minutes.

**Found by.** Run 51 of [the promise check](../promise-checks.md).

**Cause.** Such a login needs 30% of the server free, and the count included PostgreSQL's background processes. The nodes gave up idle connections only once less than 10% was free. One for each of three nodes' pools already comes to about 60.

**Fix.** Only connections to databases count, and the first four sessions always get in. Below 30%, each of a node's pools closes one spare connection every half second.

**Test.** `test/bugs/scale/C-a-busy-stock-server-lets-nobody-into-a-real-database`. It does not cover the earlier shedding.

**Cost.** More connecting on a server that is over 70% full.
