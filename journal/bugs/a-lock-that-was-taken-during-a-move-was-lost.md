# A lock that was taken in the middle of a move was lost

**How it showed.** A mount took a `flock` while its branch moved to another row host. Its next writes, to any file, failed with `EIO`, and a second mount could take the same lock. A reset or rebase has the same gap.
A lock that was given up there stayed taken for ten seconds.

**Found by.** The promise check, in its first run with counters.

**Cause.** A move copies the branch's claims to the next branch, and then fences it. A claim that was granted in between was not copied, and one that was dropped had been.

**Fix.** Once the claims are copied, the old branch grants no new one, drops none, and changes none between shared and exclusive. The mount asks again, of the new branch (`owner.AdmitClaim`).

**Test.** `TestALockThatIsTakenInTheMiddleOfAMoveHolds`, `TestALockThatIsGivenUpInTheMiddleOfAMoveIsFree`

**Cost.** Such a call waits for the move. Each claim reads one more record.
