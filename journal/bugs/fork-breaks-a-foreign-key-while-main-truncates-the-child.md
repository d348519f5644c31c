# A fork broke a foreign key while main truncated the child

**How it showed.** The delete of a parent passed, and left an orphan.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The check is a STABLE function, which saw the child empty.

**Fix.** As for [any such function](stable-function-in-a-fork-reads-an-empty-table-when-main-rewrites-it.md). The search for a parent by key checks too.

**Test.** `test/bugs/main/B-fork-breaks-a-foreign-key-while-main-truncates-the-child`

**Cost.** As there.
