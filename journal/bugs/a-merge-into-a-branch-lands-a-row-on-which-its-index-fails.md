# A merge into a branch lands a row on which the branch's index fails

**Showed.** A branch made an index on `10 / a`. A merge brought it a row whose `a` is 0, which PostgreSQL would refuse.

**Found by.** The tester of merges and reverts.

**Cause.** `indexRules` in `land/constraints.go` evaluates only unique indexes and exclusion constraints. The first guess was that only merges miss it, but the branch's own `INSERT` of such a row passes too. By reading, `validateTable` likewise skips the step that evaluates a new index of the source's over the target's rows.

**Fix.** None: this is open, and no change was tried. A rule in the merge alone would refuse rows that the branch itself accepts, and could not evaluate an index that calls a user's function. The branch's writes have to evaluate such indexes first.

**Test.** The script of this name in `test/bugs/merges`. It is marked as open.

**Cost.** A branch can hold a row that PostgreSQL would have refused.
