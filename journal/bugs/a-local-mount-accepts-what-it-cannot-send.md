# A local mount accepted a change that it could never send

**Showed.** After an attribute was set on a file with 256 long names, the mount sent nothing more. Its branch stayed owned, and to release it lost the later files.

**Found by.** An independent test (a model's).

**Cause.** A commit holds 30 MiB, and a change rewrites a record for each of a file's names. Only a link and a rename were held to that. Their estimate also left out the keys, the paths of originals, and all but one extent of each unsent draft.

**Fix.** `local/fit.go` keeps an upper bound of a file's records, and every change of a file is held to it. If the bound is too high for unsent writes, the change waits until they have landed and their size is known. If it is still too high, the change fails with `EDQUOT`. A heavy file gets a batch of its own.

**Cost.** A writer waits once one file has about 24,000 scattered writes unsent, divided by its number of names. Extents are measured once for each version. A file within a few percent of the limit may be refused a change that a default mount would make.

**Test.** `files/C-a-local-mount-accepts-a-change-that-it-can-never-send-*`.
