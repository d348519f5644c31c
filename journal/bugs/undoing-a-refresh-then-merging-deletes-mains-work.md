# Undoing a refresh and then merging deleted main's work

- **Seen.** A fork reverted a refresh. Its next merge deleted the row, file and object that the refresh had brought.
- **Cause.** A revert is the branch's own write, and its receipts still said that it had seen what it undid.
- **Fix.** The revert of a merge that brought the work of an ancestor or a cousin turns all that the merge took into a gap, so the undoing is a conflict there. Reverting the revert closes the gap. Main's reverts travel as before.
- **Test.** `test/bugs/merges/A-undoing-a-refresh-then-merging-deletes-mains-work`
- **Cost.** Each receipt records where its merge began. Until that gap's keys are settled, the fork's own edits of them conflict too.

**Tried afterwards.** A revert made by 0.4.0, which still undid main's work: see what-an-earlier-release-left-out-counts-as-seen.md.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
