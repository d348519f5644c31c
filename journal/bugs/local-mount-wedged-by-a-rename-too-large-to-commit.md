# A local mount accepted a rename that it could never send

**Showed.** Renaming a directory of 9,000 long symbolic links lost all later writes.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The estimate of a commit left out link targets, extended attributes and other links' paths.

**Fix.** One estimate counts them all, for renames, hard links and every other change. A rename that is too large fails with `EXDEV`, a link with `EMLINK`, and batches are sealed by those bytes.

**Test.** `test/bugs/files/A-local-mount-wedged-by-a-rename-too-large-to-commit`

**Cost.** None.

**Tried afterwards.** Directories of 9,000 files with full extended attributes, and of many hard links with long paths, gave `EXDEV`, and later files arrived. A file with 256 links and 3,000 scattered writes arrived too, but with names of 100 bytes only about 360 of the writes had after 100 s: such a file outweighs a batch, so each write is a commit.
