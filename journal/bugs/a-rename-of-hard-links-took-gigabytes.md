# A rename of hard links took gigabytes

**Showed.** Moving a directory of four files, with 180 links each, to a long path took a node far past its memory. And a default mount's `mv` of 50,000 long paths failed with `EDQUOT`, where `EXDEV` has it copy.

**Found by.** An independent test (a model's).

**Cause.** The rename made each file's list of names again for each name. Its commit encoded every entry before it compared their size with the limit, and that refusal had no error of a rename's.

**Fix.** A file is relinked once. A commit stops at the entry that passes the limit. If it moves a directory, that is `EXDEV`.

**Test.** `test/bugs/scale/C-one-rename-of-a-directory-of-hard-links-*` and `D-mv-of-a-large-directory-fails-with-edquot-and-does-not-copy`.

**Cost.** None.
