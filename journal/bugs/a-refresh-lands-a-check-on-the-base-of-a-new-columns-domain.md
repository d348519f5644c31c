# A refresh lands a check on the base of a new column's domain (open)

**Showed.** A fork added a column whose domain is over another, with the value -1. Main gave that other `CHECK (VALUE > 0)`. The refresh landed, and the fork kept a value that its domain refuses.

**Found by.** The tester of [the fix for a column of the domain itself](a-merge-into-a-branch-lands-a-new-column-that-breaks-its-domain.md). It fails before that fix too.

**Cause.** By reading: `usesDomain` in `ddl/domain.go` looks only at the types that a column declares, and not at their bases.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
