# A fork that 0.2.0 had merged conflicted over every new table

**Showed.** A fork landed a row under 0.1.0 or 0.2.0, and main then changed its schema. After the upgrade each of the fork's changes to the schema was a conflict: "no exact schema in common".

**Found by.** The tester of the operator's tools.

**Cause.** Those releases did not keep the cut that a merge took. The base then counted as unknown, since the fork might have landed any change, and main have undone it.

**Fix.** A branch's own history of schemas outlasts its cuts. If it shows none by that cut, the cut adds nothing to the base, which is exact without it (`land/common.go`).

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** One more query in such a merge.

**What was given up.** A fork that had changed its schema before such a merge still has these conflicts, once: take ours. Its schema at that cut could be read, but its rows are gone, and the checks for lost writes compare the base's rows.

**Tried afterwards.** Only what was given up, which shows with one new table before the upgrade, and not from 0.4.0. Its case is open: `operating/D-a-fork-that-0-2-0-merged-with-a-new-table-conflicts-over-the-next`.
