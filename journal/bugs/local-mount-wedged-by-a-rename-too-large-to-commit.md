# A local mount accepted a rename that it could never send

**Showed.** Renaming a directory of 9,000 long symbolic links lost all later writes.

**Cause.** The estimate of a commit left out link targets, extended attributes and other links' paths.

**Fix.** One estimate counts them all, for renames, hard links and every other change. A rename that is too large fails with `EXDEV`, a link with `EMLINK`, and batches are sealed by those bytes.

**Test.** `test/bugs/files/A-local-mount-wedged-by-a-rename-too-large-to-commit`

**Cost.** None.
