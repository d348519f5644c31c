# A `regproc` on a row host did not follow main's exchange of names

**Showed.** Main exchanged two functions' names. In later forks on a row host, a row that named one read as the other. If an operator used one of them, the rows were copied again, and it was the earlier forks that misread.

**Found by.** Whoever fixed [the same for a fork's own renames](a-regproc-on-a-row-host-does-not-follow-a-renamed-function.md), by reading, and then with a case.

**Cause.** A host knew its functions by their names. Both names were still there, so it replaced the two bodies and left the OIDs, which its copy of the rows holds.

**Fix.** When main's description of a function has a new name, the host renames its own. If that name is still taken, or its schema is new, the host drops the function and copies the rows again, as it did for every rename.

**Not covered.** By reading: after that drop, a fork that had already read its catalogs sees a number. Rows that a host copied before an exchange under an earlier release stay as they are.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** None. A plain rename no longer has such tables copied again.

**Tried afterwards.** Main renamed or moved functions that a domain, a check, a default, a generated column, an index and a trigger use. Earlier and later forks on a row host computed what they do without one. When a rename came together with another function's move to a new schema, earlier forks read the `regprocedure` as a number, as they did before the fix.

**Fixed later.** [`sql/B-a-regproc-on-a-row-host-is-a-number-once-main-moves-its-function-to-a-new-schema`](a-regproc-on-a-row-host-is-a-number-once-main-moves-its-function-to-a-new-schema.md).
