# A change of names failed with ESTALE if a local mount was slow to show a reset

**Showed.** With the notices that follow a reset delayed by 300 ms, a `mkdir` in a directory that the reset had changed failed. On a crowded machine a thread can wait that long for a core.

**Found by.** Trying each of the mount's short waits with a pause just longer than it.

**Cause.** Until a directory's notices are sent, a change in it is refused as stale, and the kernel makes the call again, once. The second call waits for the notices when it asks for the directory's attributes.
That wait was 200 ms for everyone, since a caller may hold the lock that a notice needs.

**Fix.** A thread that has been refused begins again with no lock, so it waits for up to 10 s. A longer wait for everyone would hold a reset up whenever a caller does have the lock.

**Test.** `TestAChangeOutwaitsAMountThatIsSlowToShowAReset`

**What was left,** [until later](a-reset-shows-half-done-in-a-local-mount.md). A reader still goes on after 200 ms for each node on its path, and may then see a file from before a reset that has not yet returned.
With the notices delayed by 5 s, one `cat` read a file from after the reset and then a cached one from before it. Both were right once the reset had returned.
