# A regproc does not follow a function that a fork renames

**Showed.** A fork swapped two functions' names. A stored `regproc` kept the name, and so named the other function. After a plain rename it read as a number, and so did an index in a `regclass` and a row type in a `regtype`. On main each follows its object.

**Found by.** The tester of the known issues, when the case of [an export](an-export-spells-a-regprocedure-by-mains-names.md) passed for the wrong reason.

**Cause.** That of [main's later names](a-forks-regproc-goes-by-mains-later-names.md).

**Fix.** The same, with the same gaps and cost. In a piece that is added to a copy, a function keeps any other number that the copy gave it, because the copy's triggers refer to that.

**Not covered.** A function that the fork itself has made is numbered by a hash of its name, so a value does not follow its rename.

**Test.** The script of this name in `test/bugs/sql`.

**Tried afterwards.** Seven chains of renames, drops and replacements matched main after each step and after the merge, but for one step: a function that the fork dropped and made again is taken for the old one. [On a row host](a-regproc-on-a-row-host-does-not-follow-a-renamed-function.md) the bug remains.

**Open case.** `test/bugs/sql/B-a-regproc-does-not-follow-the-rename-of-a-function-that-the-fork-made`.
