# A `regproc` on a row host does not follow a renamed function

**Showed.** A fork on a row host renamed a function that one of main's rows names. The row read as a number, or as whichever function had taken the name.

**Found by.** The tester of [the fix for main's server](a-regproc-does-not-follow-a-function-that-a-fork-renames.md).

**Cause.** `keptFunctions` in `pgcatalog/dump.go` returned nothing on a row host, so functions were numbered by name there.

**Fix.** A function that has a name which main never gave it takes the host's OID for the same function of main's. The others still go by name, as the host's own functions do.

**Not covered.** [Main's own renames](a-regproc-on-a-row-host-does-not-follow-mains-exchange-of-names.md), and so a fork that gives a function a name that it once had on main.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** One query over main's functions for each copy of the catalogs on a row host, as on main's server.
