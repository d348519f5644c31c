# A `regproc` on a row host does not follow a renamed function (open)

**Showed.** A fork on a row host renamed a function that one of main's rows names. The row read as a number, or as whichever function had taken the name.

**Found by.** The tester of [the fix for main's server](a-regproc-does-not-follow-a-function-that-a-fork-renames.md).

**Cause.** `keptFunctions` in `pgcatalog/dump.go` returns nothing on a row host, so functions are still numbered by name there.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
