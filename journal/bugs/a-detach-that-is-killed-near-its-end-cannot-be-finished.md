# A detach that was killed near its end could not be finished

**How it showed.** Once the schema `tine` had gone, every repeat said that the database had been rolled back, and Tine's roles stayed. So did the repeat of a detach that had finished.

**Found by.** The tester of the operator's tools.

**Cause.** Each new connection looks for the latest cut, and took a missing schema for lost commits. Behind that, the scratch role was found only by its databases, which go first.

**Fix.** A node stops looking once it knows that the cluster is detached. The scratch role is also found by its name.

**Test.** `test/bugs/operating/D-a-detach-that-is-killed-near-its-end-cannot-be-finished`

**Cost.** None.

**Tried afterwards.** A detach that had finished was repeated, with and without `--discard`, and succeeded. A fork was refused. No kill was tried beyond the case's.
