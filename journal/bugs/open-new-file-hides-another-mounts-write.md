# A new open file hid another mount's write

**Showed.** For up to five seconds a reader saw the empty file, and not the line that another mount had closed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Nothing looked beneath a file whose creation was still in its draft.

**Fix.** Once its lease has ended the mount looks, and if the name exists commits its own creation onto it first.

**Test.** `test/bugs/files/B-open-new-file-hides-another-mounts-write`

**Cost.** A call for each `fstat` of such a file while the branch is uncached.

**Tried afterwards.** 830 random writes, renames, links and removals in two default mounts, or a local one and a default one, beside readers that kept files open, each compared in the other mount with a plain directory. None differed.
