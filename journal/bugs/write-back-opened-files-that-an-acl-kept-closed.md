# Write-back opened files that an ACL kept closed

**Showed.** After `sed -i` in a fork and a merge, the real file's group could write it. A new file in a directory with a default ACL was readable by all.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A mount shows no ACL, so `sed` copied only the mode, whose group bits were the ACL's mask. And files are built under `.tine/`, where they inherit nothing from their directory.

**Fix.** A file that was made through Tine keeps the ACL of the one that it replaces, or else takes its directory's default. That default also bounds its mode for the group and others, at every write. The first fix kept the ACL only at the real path, and a later rename lost it; so a rename in a branch now passes it to the replacing file's entry.

**Test.** `test/bugs/operating/A-write-back-opens-files-that-an-acl-kept-closed`, `test/bugs/operating/A-write-back-opens-a-file-under-a-default-acl-at-its-second-write`, `test/bugs/operating/A-write-back-opens-an-edited-file-with-an-acl-once-it-is-renamed`.

**Cost.** A `stat` and two listings of attributes for each such path. In such a directory, a `chmod` through Tine gives a new file no more than the default does.
