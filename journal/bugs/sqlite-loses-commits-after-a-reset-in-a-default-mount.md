# SQLite lost commits after a reset in a default mount

**How it showed.** A database in WAL mode was open across a reset. At the next rebase, the commits since the reset were gone.

**Found by.** The seeded test with real programs (a model's).

**Cause.** The reset dropped a page of its shared memory, after which all writes to that file failed until it was closed. Stores to the mapping showed until the kernel dropped their page.

**Fix.** A write from a mapping ends that failure. It is still reported once, by the next `close` or `fsync`.

**Test.** `TestRealProgramsWorkThroughMoves`

**Cost.** None.
