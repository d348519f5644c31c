# Renaming a merged file deleted the only real file

**How it showed.** A file was renamed, and its old name stayed and was then edited outside Tine. The new name could not be read, and renaming it lost it.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** As in [moving a copy](moving-a-copy-deletes-the-only-real-object.md).

**Fix.** The same.

**Test.** `test/bugs/operating/A-renaming-a-merged-file-deletes-the-only-real-file`

**Cost.** The same.
