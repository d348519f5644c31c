# A revert removed commits that a later ref named

- **Seen.** A merged commit was tagged, the merge was reverted, and the tag dangled.
- **Cause.** A git directory merged file by file, so objects were added and removed with no regard to the refs that remained.
- **Fix.** Unless the merged git directory is just the source's, no object is removed from it, and it is given those that the landing refs and index need. A revert never removes one.
- **Test.** `test/bugs/merges/A-revert-removes-commits-that-a-later-ref-names`
- **Cost.** Such a merge lists the git directory outside `objects`, and reads both sides' refs. Pruned objects stay until the target runs `git gc`.

**Found by.** The search of 0.4.0 that made the list of known bugs.
