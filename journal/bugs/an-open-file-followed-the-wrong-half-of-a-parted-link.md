# An open file followed the wrong half of a parted hard link

**How it showed.** A change from inside `--path` made two files of a hard link. A whole-tree mount that had the outside name open then wrote to the inside file.

**Found by.** An independent test of an earlier fix (a model's).

**Cause.** A node had one path, and took whichever name it last met: by a lookup before or after the change, or in the reply to its own commit.

**Fix.** It remembers the names that the kernel had when the file was opened. Commits check each of them, and the file is sought by them. The kernel does not say which name it opens, so if it had names on both sides, writes fail with `ESTALE`.

**Tests.** `test/bugs/files/A-a-change-from-inside-a-path-takes-over-an-open-file-*`

**Cost.** One more op in a commit for each further name that the kernel had.
