# A fork's regproc goes by main's later names

**Showed.** After a fork, main swapped two functions' names. The fork then read a stored `regproc` as the other function. After a plain rename on main it read a number, as it did for an index in a `regclass` and a row type in a `regtype`.
A fork that had read the value before main's change kept the right name.

**Found by.** The tester of the known issues, when the case of [an export](an-export-spells-a-regprocedure-by-mains-names.md) failed too early.

**Cause.** A fork's copy of the catalogs gave each function the OID of the one that had its name on main when the copy was made.

**Fix.** A function gets the OID of the same function on main, found by the number in its description. That is not the OID itself after `pg_upgrade`, so it goes through `tine.objects`. No namesake may take that OID.

**Not covered.** These still go by name: indexes, row types, schemas, a function that main has dropped or that is not in SQL or PL/pgSQL, and any function on a row host, whose OIDs are its own.

**Test.** The script of this name in `test/bugs/guards`.

**Cost.** One query over main's functions for each copy of the catalogs, or piece of one, that has a function.

**Open case.** `test/bugs/guards/B-a-forks-regclass-of-an-index-row-type-or-schema-goes-by-mains-later-names`.
