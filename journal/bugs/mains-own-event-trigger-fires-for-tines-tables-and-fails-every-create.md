# The user's event triggers fired for Tine's tables

**How it showed.** One that demands a key failed every `CREATE TABLE`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Only one of Tine's functions turned them off.

**Fix.** `tine.enter` and the installer do.

**Test.** `test/bugs/main/D-mains-own-event-trigger-fires-for-tines-tables-and-fails-every-create`

**Cost.** Where there are such triggers, DDL discards the session's plans. Those enabled `ALWAYS` still fire.
