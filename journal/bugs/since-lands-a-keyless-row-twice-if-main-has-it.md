# --since landed a row without a key twice, if main had it

**Showed.** `prepared` landed in main. Its fork took main's changes, and landed with `--since prepared` in a branch that lacked them. Prepared's row landed although it was left out, and again with prepared's merge.

**Found by.** The tester of the fixes to `--since`, with random histories. It is older than those fixes.

**Cause.** Main's rows without a key do not say who wrote them, so they land as main's. The target gets no receipt for prepared.

**Fix.** That table is a conflict, if what `--since` leaves out has such rows which the target lacks, and main took them in the stretch that the merge brings. Merging main or the ancestor first ends it. Theirs leaves the table's rows out.

**Not built.** Cancelling the rows in the target: a cancellation does not travel, so the next branch would get them twice. Skipping them in the ancestor's own merge: they would land although left out, and be lost where main had excluded them.

**Test.** The script of this name in `test/bugs/merges`, and `TestSinceLandsNoKeylessRowThatMainHasTakenFromTheAncestor`.

**Cost.** That conflict, even if main left those rows out. A `--since` merge that brings main's writes to a branch makes one more query for each table without a key.

**Tried afterwards.** With the prepared branch landed or not, into main, a fresh fork and an older one: each row landed once. Only the older fork met the conflict, and taking main first settled it.
