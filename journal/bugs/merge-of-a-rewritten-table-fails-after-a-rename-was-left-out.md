# The merge of a rewritten table failed after a rename had been left out

**Showed.** `internal: column v.c2 does not exist`. Nothing changed.

**Found by.** The tester of merges, by a matrix of omissions.

**Cause.** The merged table had the source's side tables and, for the renamed column, the target's field.

**Fix.** A column of a rebuilt table that differs from the source's in anything but its type is stored as the source's is.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
