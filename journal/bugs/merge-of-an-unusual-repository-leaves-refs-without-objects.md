# A merge of an unusual repository left refs without their objects

- **Seen.** A fork tagged a commit that main pruned meanwhile. In a SHA-256 repository the merge landed the tag alone, and `git fsck` failed.
- **Cause.** A repository that could not be read was given no objects. Nor was a bare one in which only refs landed, or one whose target had changed nothing outside `objects`.
- **Fix.** If the objects that are needed cannot be worked out, the target gets every loose object and pack of the source's that it lacks. Refusing would have left no way to land such a repository's commits.
- **Test.** `test/bugs/merges/A-merge-of-an-unusual-repository-leaves-refs-without-objects`. It has no reftables, which need git 2.45.
- **Cost.** Such a target may regain objects that nothing names, until its next `git gc`. A merge that lands refs lists the target's `objects` too.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
