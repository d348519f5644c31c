# A refresh lands a check on the base of a new column's domain

**Showed.** A fork added a column whose domain is over another, with the value -1. Main gave that other `CHECK (VALUE > 0)`. The refresh landed, and the fork kept a value that its domain refuses.

**Found by.** The tester of [the fix for a column of the domain itself](a-merge-into-a-branch-lands-a-new-column-that-breaks-its-domain.md). It fails before that fix too.

**Cause.** By reading: `usesDomain` in `ddl/domain.go` looks only at the types that a column declares, and not at their bases.

**Fix.** Where a domain has gained a constraint, it also looks at the domains and composite types that hold it, at any depth. The merge is then refused, as for the domain itself. That also ends a relative: a refresh kept a fork's row that broke the new check in an old column of such a type.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Such a merge is refused even if the values would pass. A base that only gains a default or loses a check refuses nothing more.

**Tried afterwards.** A refresh of a fork that wrote to another table went through, a valid row landed on main, and an invalid one did not. A fork that wrote a valid row to the nested domain's table is now refused its refresh too.
