# A function in a default forged its trial

**Showed as:** a fork's function, run by `ADD COLUMN … DEFAULT`, replaced Tine's prepared statement in the scratch database. The forged description held a `DELETE`, which Tine ran on main.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** Tine trusted a connection on which the user's code had run, and ran whatever text came from it.

**Fix:** Tine names no statement there. It resets the settings after the user's code may have run, and then closes the connection. An event trigger refuses DDL from inside a function. What comes back is parsed and run without rights (`evolution.create`).

**Not done:** loading functions with empty bodies. PostgreSQL inlines SQL functions to decide whether an index is allowed, and evaluates them for partition bounds, so that would change outcomes. This is by reading, and was not tried.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** a schema change that involves a callable function opens a new connection. Not measured.
