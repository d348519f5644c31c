# A `regproc` on a row host does not follow a renamed function

**Showed.** A fork on a row host renamed a function that one of main's rows names. The row read as a number, or as whichever function had taken the name.

**Found by.** The tester of [the fix for main's server](a-regproc-does-not-follow-a-function-that-a-fork-renames.md).

**Cause.** `keptFunctions` in `pgcatalog/dump.go` returned nothing on a row host, so functions were numbered by name there.

**Fix.** A function takes the host's OID for the same function of main's, whatever the fork calls it. That is right only since [the host follows main's renames](a-regproc-on-a-row-host-does-not-follow-mains-exchange-of-names.md).

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** One query over main's functions for each copy of the catalogs on a row host, as on main's server.
