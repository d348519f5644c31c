# A fork's regproc goes by main's later names (open)

**Showed.** After a fork, main swapped two functions' names. The fork then read a stored `regproc` as the other function. After a plain rename on main it read a number, as it did for an index in a `regclass` and a row type in a `regtype`.
A fork that had read the value before main's change kept the right name.

**Found by.** The tester of the known issues, when the case of [an export](an-export-spells-a-regprocedure-by-mains-names.md) failed too early.

**Cause.** Not traced. It behaves as if the fork's copy of the catalogs took these OIDs from main's, by name, when it is made.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/guards`, marked as open.
