# A second refresh conflicted over a keyless table whose column main had dropped

**Showed.** Main dropped a column of a table without a key. A fork took that, landed, wrote a row and took main again. That was a conflict, which only discarding the row settled.

**Found by.** The tester of clients.

**Cause.** After the fork's merge, the agreed schema has the fork's copy of the table. Beside that, main's ledger looked new again, so the table was to be copied again.

**Fix.** `fitColumns` does not copy if the target's cut of main has this ledger already, and it has left out nothing of the table.

**Test.** `test/bugs/merges/D-a-second-refresh-conflicts-over-a-keyless-table-whose-column-main-dropped-before-the-first`.

**Cost.** None.

**Tried afterwards.** A tester began 31 random histories with such a drop, and tried a second drop, a revert and an exclusion by hand. Every merge that landed left the right rows. Seventeen of them, run before the fix too, met no new refusal.
