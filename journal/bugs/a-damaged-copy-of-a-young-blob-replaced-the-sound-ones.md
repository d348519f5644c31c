# A damaged copy of a young blob replaced the sound ones

**Showed.** If contents were damaged on their way to one copy of a shard, and that copy led half an hour later, it put them in the store. The two sound copies then let them go. Reads failed their checksum for good.

**Found by.** A reading of the move (a model's). A test then garbled the traffic between nodes.

**Cause.** A node's log sums what it receives, so its own checks passed. The move did not check the blob's sums, which the door had made. Stand-ins check them as they take a blob, and real stores cannot.

**Fix.** The leader checks contents before it proposes them, and before it moves them. A move or a read that finds damage asks the other nodes. With no sound copy in reach the blob stays held, and those behind it move.

**Test.** `TestADamagedCopyIsNeverMovedInPlaceOfASoundOne`, `TestContentsThatReachTheLeaderDamagedAreRefused`.

**Cost.** One more CRC of each write. A damaged copy is not repaired in place: it goes when the blob moves.
