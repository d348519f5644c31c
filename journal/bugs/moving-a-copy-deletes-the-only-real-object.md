# Moving a copy deleted the only real object

**How it showed.** Once its source had gone outside Tine, a copy could not be read, and moving it deleted it at its real key.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A copy points into its source's real path. Originals were preserved only when their own path was replaced, yet write-back took a written path to be expendable.

**Fix.** Before a path is written, every original that it points into is preserved, and the ledger notes that. The audit does the same for paths that earlier releases wrote. If the source is gone already, the path is marked, write-back leaves it, and a rescan adopts it again.

**Test.** `test/bugs/operating/A-moving-a-copy-deletes-the-only-real-object`; `TestCopyOfAnEarlierReleaseIsSecuredOrKept`, `TestCopyOfAnEarlierReleaseThatMovesBeforeTheAuditIsKept`

**Cost.** A copied or renamed original is stored under `.tine/` for as long as the copy is. After an upgrade each written path is looked at once; until the audit reaches it, it is kept through a move only if the new path has its inode or ETag.
