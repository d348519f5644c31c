# A rewritten line passed for main's uncommitted edit

**How it showed.** Main had deleted one line and added another, with no commit. A fork reset the file and rewrote the first. `--combine` dropped the second.

**Found by.** By hand, in a test of git under real use (a model's).

**Cause.** One line that both have removed counted as proof that the fork had built on main's edit. Anyone who rewrites an old line removes it too.

**Fix.** The texts cannot tell that from a fork that kept the edit and then deleted the new line. So it is a conflict if the source has none of the added lines, and has the old text at one of their places. The test for which side has dropped an edit is unchanged: made as strict, it would have taken half a `git add -p` for none, and undone that half in the file.

**Test.** `test/bugs/merges/A-a-fork-that-resets-a-file-and-rewrites-lines-that-main-deleted-drops-mains-new-line`.

**Cost.** A conflict for a fork that deletes all of main's uncommitted new lines on purpose, once both have committed.
