# Objects that took the room stalled a local mount

**Showed.** While a branch had a local mount, 13,000 objects with long keys took most of its limit on names. The mount then accepted more files than fitted, and `rm` failed with `EDQUOT`. With 10,000 objects it refused in time.

**Found by.** Whoever fixed [the same for files alone](a-local-mount-past-the-limit-on-names-cannot-remove-them.md), by reading.

**Cause.** The mount counted on all the room that it was last told of. Its batch is refused once the two together pass the limit by an eighth, and removals queue behind that.

**Fix.** It counts on a sixteenth of the limit at most, and then asks again (`local/room.go`). Objects stop at the limit, so that much always fits, with as much again for removals.
Leaving objects out of the owner's limit was weighed, and would have let one branch take twice the memory.

**Test.** `test/bugs/files/C-objects-that-take-the-room-stall-a-local-mount`

**Cost.** Writers wait for a commit 16 times as often, also while the cluster cannot be reached. On one node at a load of 130, one run each:

| | Before | After |
|---|---|---|
| Making 60,000 files | 16.5 s | 16.5 s |
| Renaming their directory twice | 0.2 s | 3.1 s |
| Removing them | 5.5 s | 8.6 s |

**What is left.** A rename of a directory that needs more than the sixteenth is checked just before it is accepted. Objects could still take its room in the moment before it is sent. That was not made to happen.

**Tried afterwards.** A directory of 20,000 files was renamed six times beside four writers. Nothing stalled or was lost. A rename took about 1 s, against 0.02 s before, on a busy machine.
