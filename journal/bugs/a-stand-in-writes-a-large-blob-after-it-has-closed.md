# A stand-in wrote a large blob after it had closed its disk

**Showed.** `TestAnEmptyDiskIsRefilled` once could not remove the directory of a stand-in that it had stopped.

**Found by.** A full run of the tests, on a busy machine.

**Cause.** Closing waited for packed blobs only. A put or delete of a large one went on, though the directory was no longer owned. That this was what the test met is inferred.

**Fix.** Closing waits for all puts, and later puts and deletes fail.

**Test.** `TestAClosedDiskChangesNoFile`

**Cost.** None.

**Tried afterwards.** Only its test, twenty times, which passed.
