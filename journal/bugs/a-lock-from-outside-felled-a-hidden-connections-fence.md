# One lock from outside a sandbox let a reset damage the SQLite database inside it

**How it showed.** In a default mount a program committed with no locks in sight, as from gVisor, and a checker read the database between resets in the usual way. In three of four runs, of 20 to 110 resets each, one left it damaged.

**Found by.** An independent test (a model's), with `vfs=unix-none`.

**Cause.** The checker's lock was taken as proof that the writer's would show too. It had none, so the [fence](../replacing-sqlite-databases.md#when-the-fence-falls) fell.
The writer need not be stopped for that to matter: its `open` of the journal may be the call that waits for the reset. It then left a journal of stepped-over pages, which the next connection replayed.

**Fix.** A database whose journal or log has been written with no lock in sight keeps its fence until it is closed.

**Tests.** `TestALockFromOutsideDoesNotLetAHiddenConnectionAtTheNewJournal`. The same runs then found no damage in 404 resets.

**Cost.** None where locks show. A sandbox whose very first write meets the reset is still taken for one whose locks show.
