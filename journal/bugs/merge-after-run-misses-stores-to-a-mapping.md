# A merge after `tine run` missed stores to a mapping

**Showed.** A file filled through a mapping after its `close` reached main as zeros.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Those stores were committed at RELEASE, which comes after the process has exited, and `tine run` did not wait.

**Fix.** `tine run`, `tine unmount` and `tine sync` have the kernel write back each open file's pages, and the mount commit every draft.

**Test.** `test/bugs/files/A-merge-after-run-misses-stores-to-a-mapping`

**Cost.** None.

**Tried afterwards.** A program that exits with a mapping unsynced, in a local mount. The branch had its bytes.
