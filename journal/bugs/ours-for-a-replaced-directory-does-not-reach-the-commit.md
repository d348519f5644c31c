# Ours for a replaced directory did not reach the commit

**How it showed.** A fork put a link in a directory's place, and main committed a file in it. With ours for that path, the merge was still refused, over `.git`.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The choice was noted for the directory's entries, and not for its own path.

**Fix.** It is noted for both.

**Test.** `test/bugs/merges/D-ours-for-a-directory-that-became-a-link-does-not-settle-the-commit`.

**Cost.** None.
