# A fork that had run git gc could not take main

- **Seen.** Each of main's new objects was a `tree_shape` conflict.
- **Cause.** The fork's gc had removed the directories that they belong in, and those were made again only when both sides' commits were joined.
- **Fix.** Every object that lands gets its directory.
- **Test.** `test/bugs/merges/D-fork-that-ran-git-gc-can-never-take-main-again`
- **Cost.** None.

**Found by.** The search of 0.4.0 that made the list of known bugs.
