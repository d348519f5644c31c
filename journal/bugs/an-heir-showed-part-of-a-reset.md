# An heir showed part of a reset

**How it showed.** A local mount's process died in the middle of a reset. One open file showed the snapshot, and another then showed what was stepped over: in 6 runs of 12.

**Found by.** A model's reading, and then a test.

**Cause.** A read that holds a notice up [is given the old contents](../one-instant-in-a-local-mount.md#pages), which the heir lacked. It could also answer a request before it had taken the move up.

**Fix.** The journal has the old contents until the file is settled, and the heir takes the move up first.

**Test.** `TestNoOpenFilesShowPartOfAResetThatAnHeirFinishes`, which then passed 40 runs of 40.

**Cost.** A move copies the unsent writes of the files that it changes into the journal again.
