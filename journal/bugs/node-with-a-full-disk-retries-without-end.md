# A node with a full disk retried without end

**Showed.** It stayed up and logged one failure after another, where the manual says that it exits.

**Found by.** A flood of young blobs on small disks.

**Cause.** Only the writes that the node waits for were checked. Pebble flushes and compacts in the background, and repeats a failure there for ever.

**Fix.** A background failure that means a full, broken or read-only disk ends the process. Others, such as a lack of descriptors, are still repeated.

**Test.** `TestAFlushToAFullDiskEndsTheProcess`.

**Cost.** None.
