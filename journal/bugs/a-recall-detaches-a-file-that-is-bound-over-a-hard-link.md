# A recall detaches a file that is bound over a hard link

**Showed.** A file was bound over one with two names in a default mount. After another client's write it showed the branch's contents again.

**Found by.** The author of [the fix for other files](a-recall-detaches-a-file-that-is-bound-inside.md), by reading. Its tester wrote the case.

**Cause.** The lookup of a second name looks like a renewal, so `mount/dentry.go` has such a file's entries dropped, and not kept.

**Fix.** None tried. Bind a directory instead.

**Test.** `test/bugs/files/B-a-recall-detaches-a-file-that-is-bound-over-a-hard-link`, expected to fail.
