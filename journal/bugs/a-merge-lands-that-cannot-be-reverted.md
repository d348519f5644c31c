# A merge landed that could not be reverted

- **Seen.** The database stalled, the merge exited 0, and its revert was refused.
- **Cause.** A merge landed without its cut if that took a second, or if reclaim had overtaken it.
- **Fix.** It waits up to 10 s for the cut before it closes its target, and is otherwise aborted and tried again. The manifest aborts one whose cut reclaim has overtaken.
- **Test.** `test/bugs/merges/A-a-merge-lands-that-cannot-be-reverted`
- **Cost.** A stalled database delays a merge that is to be kept.

**Found by.** The search of 0.4.0 that made the list of known bugs.
