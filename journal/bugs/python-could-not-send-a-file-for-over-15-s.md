# Python could not send a file for over 15 s

**How it showed.** A write of 50 MB at 2 MB a second timed out.

**Found by.** An independent test of the clients (a model's).

**Cause.** A socket's timeout covers a whole `sendall`.

**Fix.** It sends 64 KiB at a time, and lets the kernel hold no more than that unsent.

**Test.** `test/bugs/assorted/D-python-cannot-write-a-file-that-takes-over-15-s-to-send`.

**Cost.** None measured.
