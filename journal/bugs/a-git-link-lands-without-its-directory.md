# Files that belong with a git directory landed without it

**How it showed.** Theirs for `.git` landed a new submodule's `.git` file, and every git command in main then failed. A fork with a local clone had a conflict for each object that the two shared.

**Found by.** An independent test of git under real use (a model's).

**Cause.** What stayed out of the git directory was not followed to the links that lead into it.

**Fix.** A `.git` file stays out if its directory does. A clone's hard links land as files of their own.

**Test.** `test/bugs/merges/B-theirs-for-a-repository-breaks-git-in-main-if-the-fork-fetched-a-submodule`, `test/bugs/merges/D-a-fork-that-has-cloned-its-repository-locally-cannot-combine`.

**Cost.** None.
