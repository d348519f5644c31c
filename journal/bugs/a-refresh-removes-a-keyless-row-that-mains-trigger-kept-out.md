# A refresh removed a row without a key that main's trigger had kept out

**Showed.** A fork landed such a row, and a trigger of main's that fires in merges skipped it. The next refresh removed it from the fork too, with no conflict. So it went with a rule.

**Found by.** The tester of the fixes to reverts, on a hint from whoever made the fix. `49fb307` reports a conflict, and no release had the bug.

**Cause.** [A refresh follows main](refresh-conflicts-over-a-keyless-row-that-a-child-added-and-removed.md) unless a receipt says that the row may not have landed. Only exclusions, choices and reverts said so.

**Fix.** So does a merge in which one of the table's triggers fires, or the table has a rule.

**Test.** `TestARefreshRemovesOnlyTheKeylessRowsThatMainTook`, "main's trigger keeps it out". The rule was tried by hand.

**Cost.** In such a table, main's later removal of a row that it did take is a conflict in the refresh, as it was before.
