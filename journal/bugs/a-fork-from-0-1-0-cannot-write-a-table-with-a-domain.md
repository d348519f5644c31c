# A fork from 0.1.0 could not write a table with a domain

**How it showed.** After an upgrade from 0.1.0, a fork refused inserts into a table with a checked domain, and casts to it: "main has changed type". Nobody had.

**Found by.** A tester of upgrades.

**Cause.** `tine_run.unchanged` compares a domain's description at the cut with the present one. 0.1.0 described only its definition, and the upgrade describes it again with its checks apart. So a text was compared with an object.

**Fix.** If the description at the cut has only a definition, the two definitions are compared.

**Test.** `test/bugs/operating/D-a-fork-from-0-1-0-cannot-write-a-table-with-a-domain`, which also changes the domain on main afterwards.

**Cost.** None.

**Not covered.** The definition includes the default, so such a fork is also refused once main changes only that.

**Tried afterwards.** A fork from 0.1.0 wrote to tables with eleven domains: nested, in arrays, not null, with a function, and with a check that was not valid. It kept its own checks after main changed, renamed or commented on one. Only the domain that main had changed before the upgrade was refused.
