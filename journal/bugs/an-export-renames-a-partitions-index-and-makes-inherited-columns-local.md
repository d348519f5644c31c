# An export renames a partition's index, and makes inherited columns local

**Showed.** In a loaded export, a partition's part of its table's index had lost its name. A child by `INHERITS` had its parent's columns as its own, so dropping one from the parent would leave it in the child.

**Found by.** The tester of the operator's tools.

**Cause.** By reading, the descriptions from which the script is built hold neither that name nor whether a column is local.

**Fix.** None: this is open, and no change was tried. It would add to the stored descriptions. No `-- Left out` line names these.

**Test.** The script of this name in `test/bugs/operating`. It is marked as open.

**Cost.** The index has to be renamed by hand.
