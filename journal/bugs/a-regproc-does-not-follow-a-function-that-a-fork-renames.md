# A regproc does not follow a function that a fork renames (open)

**Showed.** A fork swapped two functions' names. A stored `regproc` kept the name, and so named the other function. After a plain rename it read as a number, and so did an index in a `regclass` and a row type in a `regtype`. On main each follows its object.

**Found by.** The tester of the known issues, when the case of [an export](an-export-spells-a-regprocedure-by-mains-names.md) passed for the wrong reason.

**Cause.** Not traced. It is probably that of [main's later names](a-forks-regproc-goes-by-mains-later-names.md).

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
