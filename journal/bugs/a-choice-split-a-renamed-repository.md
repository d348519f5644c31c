# A choice split a renamed repository

**How it showed.** A fork renamed a repository's directory while an engineer committed in it. After theirs for every conflict, one name had no `HEAD` and the other no branch or index.

**Found by.** An independent test (a model's).

**Cause.** Each file of the git directory was a conflict by itself. Those that only one side had changed went with the rename.

**Fix.** A repository that one side has removed or renamed, and the other has written in, is one conflict. A choice takes it whole, with its working tree.

**Cost.** None.

**Test.** `test/bugs/merges/A-theirs-for-a-repository-that-a-fork-has-renamed-*`; `TestAChoiceTakesARenamedOrRemovedRepositoryWhole`.
