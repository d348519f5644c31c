# `truncate` was not acknowledged by its call

**Showed.** Another mount still saw the old size.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A change by a thread with unclosed writes to the file waited for its `close`, even a change of size by name.

**Fix.** Only `ftruncate` and changes of attributes wait.

**Test.** `test/bugs/files/B-truncate-is-not-acknowledged-by-its-call`

**Cost.** None.

**Tried afterwards.** 830 random writes, renames, links and removals in two default mounts, or a local one and a default one, beside readers that kept files open, each compared in the other mount with a plain directory. None differed.
