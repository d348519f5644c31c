# A merge removed objects that the target named

- **Seen.** A fork amended and pruned a commit that main tagged meanwhile.
- **Cause.** A git directory merged file by file, so objects were added and removed with no regard to the refs that remained.
- **Fix.** Unless the merged git directory is just the source's, no object is removed from it, and it is given those that the landing refs and index need. A revert never removes one.
- **Test.** `test/bugs/merges/A-merge-removes-objects-that-the-target-names`
- **Cost.** Such a merge lists the git directory outside `objects`, and reads both sides' refs. Pruned objects stay until the target runs `git gc`.

**Tried afterwards.** SHA-256, a split index, `assume-unchanged` and a bare repository, after `git prune` and with `--since`. Refs landed without objects: see merge-of-an-unusual-repository-leaves-refs-without-objects.md.

**Found by.** The search of 0.4.0 that made the list of known bugs.
