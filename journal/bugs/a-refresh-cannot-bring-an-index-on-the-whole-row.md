# A refresh cannot bring an index on the whole row (open)

**Showed.** Main made an index on `(t.*)`, and a fork had written to the table. The refresh was a conflict: `column "k0" does not exist`. It landed before merges computed the expressions of indexes.

**Found by.** The tester of [that fix](a-merge-into-a-branch-lands-a-row-on-which-its-index-fails.md).

**Cause.** By reading: `compute` in `land/validate.go` runs a query that selects `t.* AS k0`, and PostgreSQL expands the star. The rule for arriving rows passes over such an index, but this does not.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
