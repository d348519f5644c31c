# Exclusions misread git's files

**How it showed.** `--exclude gitignored` landed a file that the source had untracked and then ignored, one that `info/exclude` names in a linked tree, and one that `[[:digit:]]` matches. `**/build` left out a submodule's branch of that name.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The base's index excused written files as well as removed ones. A linked tree's patterns are in the common directory. The matcher has no classes. And the test for git's own files knew only the outer repository's.

**Fix.** Each of the four.

**Test.** `test/bugs/merges/B-excluding-gitignored-lands-a-file-that-the-source-has-untracked-and-ignores`, `test/bugs/merges/B-excluding-gitignored-misses-info-exclude-in-a-linked-worktree-and-character-classes`, `test/bugs/merges/B-a-glob-leaves-out-a-submodules-refs`.

**Cost.** None.
