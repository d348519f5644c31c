# A file that a reset restored under an older name took writes

**How it showed.** A file was renamed, opened and removed, and a reset brought it back under its first name. In a default mount, writes by the old descriptor succeeded and went nowhere.

**Found by.** An independent reading (a model's). It was a known issue with no case.

**Cause.** A move looked for a removed file only under the names that it had had while it was open. Nothing is indexed by inode number.

**Fix.** Before the first change to such a file after a move, a door searches the whole tree for it. If it is there, the change fails with `ESTALE`. Searching during the move would have made every reset wait for that.

**Cost.** One scan of the tree for each such file and move. A temporary file that was never committed needs none.

**Test.** `TestAnOpenFileThatAResetRestoresUnderAnOlderNameTakesNoWrites`
