# make missed main's edit after a rebase

**How it showed.** A build beside the repository stayed stale.

**Found by.** An independent review of the design (a model's).

**Cause.** Times were set for what landed in the copy of main. Main's edits did not land there, and kept their old times.

**Fix.** A rebase sets times as a merge of main would: [a file keeps its identity](../a-file-keeps-its-identity.md).

**Test.** `test/bugs/files/B-make-misses-mains-edit-after-a-rebase-if-it-builds-beside-the-repository`

**Cost.** See that entry.
