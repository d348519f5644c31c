# A long row took a node's memory between hosts

**Showed.** Three forks each stored a `jsonb` of 32 kB whose text is 260 MB. Their children's logins on another host took a node far past its budget of 256 MiB.

**Found by.** An independent test (a model's).

**Cause.** `COPY` sends a row as one message, which the driver reads whole, and the mirror then buffered it again.

**Fix.** The connections that copy between servers cut such a message into pieces of 1 MiB as it arrives (`conns/pieces.go`), and a mirror passes each on. A limit on a row was weighed, but such a row could then never merge.

**Test.** `test/bugs/scale/C-a-forks-row-with-a-long-text-*`, and `TestALongRowComesInPieces`.

**Cost.** One more copy in memory of what those connections read. A pull still holds one of main's rows whole.
