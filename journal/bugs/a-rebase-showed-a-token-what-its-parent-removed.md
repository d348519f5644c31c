# A rebase showed a token what its parent had removed

- **Seen.** After a rebase, an agent's `tine diff --against main --patch` printed the grader that its parent had deleted. Its default diff, which was harmless, was denied.
- **Cause.** Reach was judged by the lineage, and a rebase makes the ancestors' changes the branch's own. A merge of a later fork of main does the same, and a conflict's base shows as much as a diff.
- **Fix.** A merge that brings news of a base records which tokens may still see that base through the branch: one handle for each base. The default diff after a rebase compares with the cut of the parent that the branch had. Comparing with the parent as it is now would have shown what was added there since.
- **Not chosen.** Rebasing each ancestor in turn keeps the lineage, but an ancestor can conflict with main where the branch does not.
- **Test.** `test/branching/veil_test.go`

**Found by.** Reading.
