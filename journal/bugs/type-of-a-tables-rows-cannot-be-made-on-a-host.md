# A type of a table's rows cannot be made on a row host

**Showed as:** `CREATE TYPE holder AS (x t)` fails in a fork on a row host with `type "public.t" does not exist`. So it did in 0.4.0.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause:** a host has a table's row type only if something on main uses it.

**Open.** No fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
