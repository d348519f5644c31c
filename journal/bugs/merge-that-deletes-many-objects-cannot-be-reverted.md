# A merge that deleted many objects could not be reverted

**Showed.** The log offered a revert of a merge that had deleted 15,000 objects, and the revert failed on a limit of 30 MiB.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge was one entry of its shard's log. A deletion costs a key there, and its revert a whole entry.

**Fix.** A large merge sends its writes ahead in parts (`index/parts.go`), and one last entry checks and stages them all. The limits that remain, 30 MiB of names and 256 MiB of metadata, are measured both on what a merge writes and on what it replaces, so whatever lands has a revert that fits. What a merge read no longer counts: past 16 MiB, neighbouring keys are joined into spans.

**Test.** `test/bugs/core/A-merge-that-deletes-many-objects-cannot-be-reverted`, and `TestAMergeLargerThanAnEntryOfTheLogLandsWholeOrNotAtAll`.

**Cost.** Index shards have format 3. A merge reads each key that it writes once more. One that replaces over 256 MiB of metadata is refused, where it used to land with no way back.

**Not done, or wrong at first.** Refusing every merge whose revert was over one entry was considered, but removing a large directory is ordinary work. The first version measured after the transaction's reader had been closed; that was found by reading.

**Tried afterwards.** A merge of 12,000 objects with 2 kB of metadata each, and its revert, with a node killed at four fault points and after five delays. All eighteen landed whole.
