# A stalled append tears if the mount process cannot see its mount (open)

**Showed.** The mount process was in a PID namespace of its own. Its mount was bound elsewhere, and removed from its first path. A `writev` of 3 MiB that stalled landed in two pieces, with another mount's line between. With the first path left in place it was whole.

**Found by.** Whoever fixed [the same for a mount in its place](an-append-from-another-pid-namespace-tears-when-it-stalls.md), by reading. The tester of the known issues made it happen.

**Cause.** The helper that learns when a write has ended must reach the file by the mount's path. If it cannot, the draft is committed after 250 ms.

**Not fixed.** That page says what was tried. Nothing more was.

**Test.** The script of this name in `test/bugs/files`, marked as open.
