# A merge just after main renamed a label failed for good on a row host

**Showed.** A fork on a row host made a table with main's enum. Main renamed another label, and the fork was merged before the host had followed. That merge and every later one failed with `cannot cast type`.

**Found by.** The tester of the core.

**Cause.** The host spelled the column's type as in its own era, and main's server bound that name to the later type. A mirrored table is made only once.

**Fix.** Tables and types are mirrored only while both servers are in one era, which the receiver then holds until it commits. The mirror waits 3 s for that, and then says to try again.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** Main's change of a type waits for a mirror that is bringing new tables. Such a fork cannot land while its host is stalled behind that change. A mirror that is already wrong is not mended.

**Tried afterwards.** With two row hosts, forks with new tables were merged across hosts and into main just after a rename, beside an open migration of a type, and beside a fork's open transaction. Nine more were merged while main altered a table and a type 25 times. All landed. No host was stopped.
