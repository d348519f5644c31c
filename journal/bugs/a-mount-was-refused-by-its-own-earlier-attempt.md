# A mount was refused by its own earlier attempt

**How it showed.** In a promise check, two branches stayed owned by a local mount that did not exist. New mounts were refused or got no answer, and a reset that had been decided never ended: 20 hangs.

**Found by.** `make promises`, seed 10101.

**Cause.** A mount whose first try met a move tried again under the next number. The mount process was then killed before it had recorded the mount. Its heir began from the first number, and took the second for another mount.
The first guesses were a deadlock in the new code for moves, and a mount that left during one. Some 900 rounds of moves under such mounts showed neither. The log then had a takeover within 70 ms of each start.

**Fix.** The number follows from the mount's key and the branch, so the heir's is the same. One way remains: a mount takes the branch in the instant in which a reset is being decided, and its process dies before it has left again. `tine release` ends that.

**Test.** `TestAMountThatMeetsARebaseAndThenAKillStillStarts`.

**Cost.** None.
