# A default mount's read failed as a move ended

**How it showed.** `read` gave `ESTALE` just as a rebase or reset ended, with no fault.

**Found by.** `make promises`.

**Cause.** Contents were fetched from the branch that the mount was pinned to, and nothing repeated a fetch that came after the move and before the mount had heard of it.

**Fix.** A default mount then fetches them from whichever branch has the handle. They go by seals, and so are the same in each.

**Test.** `test/bugs/files/D-a-read-that-fetches-contents-during-a-rebase-fails`

**Cost.** None.
