# A merge into a branch lands a row on which the branch's index fails

**Showed.** A branch made an index on `10 / a`. A merge brought it a row whose `a` is 0, which PostgreSQL would refuse.

**Found by.** The tester of merges and reverts.

**Cause.** `indexRules` in `land/constraints.go` evaluated only unique indexes and exclusion constraints. The first guess was that only merges missed it, but the branch's own `INSERT` of such a row passed too. And `validateTable` skipped the step that evaluates a new index of the source's over the target's rows.

**Fix.** A branch's writes compute the expressions of its other indexes, after its checks. A merge into a branch computes each side's new ones over the other's rows, and a failure is a conflict.

**What failed.** The first rule broke every refresh of a database with an index of a whole row, which the rule's query cannot name. It now passes over those, and over indexes that the source has too.

**Test.** The script of this name in `test/bugs/merges`.

**Not covered.** [An index of the user's function, and a partial index's condition](a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md).

**Cost.** Each write to a branch computes those expressions, as on main. This was not timed.

**Tried afterwards.** Nineteen refreshes with indexes on expressions: partial, on subpartitions, on renamed and added columns, and with contrib types. Valid rows landed and failing keys were conflicts, but [an index on the whole row](a-refresh-cannot-bring-an-index-on-the-whole-row.md) was refused, and a failing predicate over plain keys landed.
