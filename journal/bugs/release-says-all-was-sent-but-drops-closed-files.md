# `tine release` said that all was sent, and dropped closed files

**Showed.** Under a busy writer, up to 157 closed files were missing.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The mount went on taking writes between its answer and the release.

**Fix.** The request tells the mount to take no more changes before it sends its last. Only its answer to that counts as "had sent its changes". If the release then never comes, the mount gives the branch up by itself.

**Test.** `test/bugs/files/A-release-says-all-was-sent-but-drops-closed-files`

**Cost.** A flag in the desk's record, in a field that was zero.

**Tried afterwards.** Two releases at once. The branch had all 3,000 closed files, though the writer may have finished first.
