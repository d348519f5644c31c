# After pg_upgrade, forks ran a function that main had replaced

**Showed.** After `pg_upgrade`, main replaced 60 functions. A fork that was taken afterwards ran the old bodies of seven.

**Found by.** The tester of the operator's tools.

**Cause.** `pg_upgrade` keeps the OIDs of indexes, and numbers functions and schemas afresh. `tine.touched` took any object with an index's OID for that index, and had only its table described again.

**Fix.** It also returns each object that the command named.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** None that was measured.

**Tried afterwards.** In a database that was upgraded before it was attached, main replaced fifty functions, two with an index's OID. A refreshed fork ran all the new ones.
