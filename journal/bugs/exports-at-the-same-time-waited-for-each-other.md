# Exports at the same time waited for each other

**How it showed.** Of 24 exports through one node at once, none got a byte. The node recovered when the clients hung up.

**Found by.** The tester of the core.

**Cause.** Each held one of the eight connections of Tine's own pool, and needed a second to read the schema. It is the second of its kind, after [forks that read their catalogs](forks-that-read-their-catalogs-wedged-the-node.md).

**Fix.** A node runs four exports at a time from each database, so half of the pool stays free.

**Test.** `test/bugs/operating/C-exports-at-the-same-time-wait-for-each-other-for-ever`.

**Cost.** A fifth export waits for one of the four, however slowly their clients read.
