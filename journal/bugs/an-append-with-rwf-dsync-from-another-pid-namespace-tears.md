# An append with `RWF_DSYNC` from another PID namespace tore

**Showed.** With the mount process in a PID namespace of its own, appends of 4 MiB lay in pieces of 1,044,480 bytes, with another mount's lines between.

**Found by.** Whoever fixed [the stalled append](an-append-from-another-pid-namespace-tears-when-it-stalls.md), from a known issue that had no case.

**Cause.** Such a program's appends bypass the page cache. The kernel cuts them at about 1 MiB or 256 buffers, does not say which piece is the last, and sends no `FSYNC`. So each piece must be durable before it is answered.

**Fix.** A refusal. A piece of over 512 KiB fails with `EOPNOTSUPP`, and the log says what to do: open the file with `O_DSYNC`, or call `fdatasync`. A call with up to 64 buffers is not cut before that size, so it is whole or writes nothing.

**What failed.** Sending these appends through the page cache, which does send `FSYNC`, was built, and passed the case with many buffers. But it cuts small appends too. One of 100 bytes stalled while another program opened the file with `O_TRUNC`, and only its last 50 were left. Without the page cache all 100 were. So it was taken out.

**Test.** `test/bugs/files/B-an-append-with-rwf-dsync-from-another-pid-namespace-tears`. It now accepts the refusal, if nothing was written, and also requires that 512 KiB is taken, and 4 MiB with `O_DSYNC`.

**Cost.** The call is refused even if nobody else appends. One with over 64 buffers may be written short.

**Later.** A call with many small buffers is cut sooner, and its first piece is the same request as a whole call. So the refusal now [begins at 256 bytes](../limits-of-fuse.md#appends-that-the-kernel-cuts), and the test requires only 255 to be taken.

**Tried afterwards.** A second reader found the changed case as strict about split appends, and it fails without the fix.
