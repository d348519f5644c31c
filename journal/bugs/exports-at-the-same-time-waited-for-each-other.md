# Exports at the same time waited for each other

**How it showed.** Of 24 exports through one node at once, none got a byte. The node recovered when the clients hung up.

**Found by.** The tester of the core.

**Cause.** Each held one of the eight connections of Tine's own pool, and needed a second to read the schema. It is the second of its kind, after [forks that read their catalogs](forks-that-read-their-catalogs-wedged-the-node.md).

**Fix.** A node runs four exports at a time from each database, so half of the pool stays free. A build that reported each connection taken while another was held, run under ten cases, showed two more: a row host's follower, and the check of a restore, which holds one for each host. They were left, as neither is driven by clients. By reading, `restoreUndone` and `readCommon` in `land` were not ruled out.

**Test.** `test/bugs/operating/C-exports-at-the-same-time-wait-for-each-other-for-ever`.

**Cost.** A fifth export waits for one of the four, however slowly their clients read.

**Tried afterwards.** A tester stalled four exports for a minute. A fork, a schema change and a merge went on, and a fifth export waited and then finished. Six that hung up while waiting held nothing, and one whose branch was discarded meanwhile was cut off with an error. Twelve at once gave the same script.
