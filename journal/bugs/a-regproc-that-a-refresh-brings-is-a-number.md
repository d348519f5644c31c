# A `regproc` that a refresh brought was a number

**Showed.** Main made a function and named it in a row. A fork that took main read a number there, which did not equal the function's name cast to `regproc`.

**Found by.** Whoever tried to break [the fix for `regclass`](a-regclass-that-names-a-forks-new-table-lands-as-a-number.md).

**Cause.** A whole copy of the catalogs gives a function main's OID. A piece that is added to a copy gave it a hash of its name.

**Fix.** A piece asks main for the OIDs of its new functions.

**Wrong guess.** That it turned on what the query named. The first script passed because main had also made a schema, after which the catalogs are copied whole.

**Not covered.** A function that the fork made and landed keeps its hash in the fork's copy. A row of main's that names it reads as a number there, until the catalogs are next copied whole.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One query for each piece with a new function.

**Tried afterwards.** It held in a fork on a row host.
