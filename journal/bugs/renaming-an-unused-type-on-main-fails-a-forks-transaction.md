# Renaming an unused type on main fails a fork's transaction

**How it showed.** Main renamed an enum that nothing used, and a fork's open `READ COMMITTED` transaction failed with `40001`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Any rename of a type ends the era, which hides every generated schema. A transaction that has deferred work in one cannot move on to the next.

**Fix.** None yet, and none was tried. Any statement can name any type that its fork has, so whether a generation uses one cannot be told from its tables.

**Test.** `test/bugs/main/D-renaming-an-unused-type-on-main-fails-a-forks-transaction`

**Cost.** It is open.

**Looked at since.** A rename could hide only the generated schemas that mention the type. But they call each other, so one mention hides all, and only a type that no fork uses would gain.
A statement that names a type and cannot carry the era's check would then run under the old name. It was not built.
