# A sync after a reset brought back a removed file

**How it showed.** A checkout removed a file and made it again, with a sync for each. A reset took both back, and another client removed the file. The next sync made it again, with no conflict.

**Found by.** An independent test (a model's), in 0.6.1.

**Cause.** Whatever matched a commit that had been taken back counted as the checkout's own work. One removal is like any other.

**Fix.** That guess is gone, and [a sync after a move is refused](../checkouts-and-moves.md#after-a-move) unless forced.

**Test.** `TestNoSyncAfterAResetBringsBackWhatAnotherHasRemoved`.
