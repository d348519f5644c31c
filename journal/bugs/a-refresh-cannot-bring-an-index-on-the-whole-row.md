# A refresh cannot bring an index on the whole row

**Showed.** Main made an index on `(t.*)`, and a fork had written to the table. The refresh was a conflict: `column "k0" does not exist`. It landed before merges computed the expressions of indexes.

**Found by.** The tester of [that fix](a-merge-into-a-branch-lands-a-row-on-which-its-index-fails.md).

**Cause.** By reading: `compute` in `land/validate.go` runs a query that selects `t.* AS k0`, and PostgreSQL expands the star. The rule for arriving rows passes over such an index, but this does not.

**Fix.** That query now counts the condition which a write computes, where the row is an argument and is not expanded. A branch's own `CREATE INDEX` on the whole row failed in the same way, and works too.

**Test.** The script of this name in `test/bugs/merges`.

**Tried afterwards.** A refresh brought such an index beside partial ones, and the fork wrote and landed. A unique index on the whole row still fails a branch's inserts, as it did before.
