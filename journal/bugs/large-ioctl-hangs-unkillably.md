# A large ioctl hung unkillably

**Showed.** One with 8 KiB of output was never answered.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The reply did not fit its buffer, and the library's error was ignored.

**Fix.** Every ioctl gets `ENOTTY`, and any request that the library gives up on gets its error.

**Test.** `test/bugs/files/C-large-ioctl-hangs-unkillably`

**Cost.** None.
