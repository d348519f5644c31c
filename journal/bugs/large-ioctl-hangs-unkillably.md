# A large ioctl hung unkillably

**Showed.** One with 8 KiB of output was never answered.

**Cause.** The reply did not fit its buffer, and the library's error was ignored.

**Fix.** Every ioctl gets `ENOTTY`, and any request that the library gives up on gets its error.

**Test.** `test/bugs/files/C-large-ioctl-hangs-unkillably`

**Cost.** None.
