# An upgrade from 0.2.0 never ended while applications wrote to main

**Showed.** Sixteen sessions wrote a table each, straight to the database. The node waited for locks, and did not serve.

**Found by.** An independent test of upgrades and exports (a model's).

**Cause.** The steps to formats 3 and 4 alter every history table, in one transaction. That began again whenever one lock took 100 ms.

**Fix.** Those upgrades first stop each table's writers in turn, and keep the locks that they have. On a deadlock the upgrade gives way, and takes that table first the next time. It takes no lock while a writer's transaction is over 5 s old.
Writers that take tables in no consistent order can still make it try many times. Altering one history in each transaction would end that, but would let a transaction write by both releases' recorders, and leave a failed upgrade half done. It was not built.

**Test.** `operating/C-an-upgrade-from-0-2-0-never-ends-*`.

**Cost.** Writes to main wait during an upgrade from 0.3.0 or earlier.
