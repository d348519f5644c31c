# `tine run` exited 0 though a write was dropped

**Showed.** `echo x >> f` on an owned branch printed nothing, exited 0 and wrote nothing.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Only `close` reported the refusal, which shells ignore, and `tine run` checked only local mounts.

**Fix.** A default mount records each write that it accepted and could not commit. `tine run`, `tine unmount` and `tine sync` have it commit every draft, and fail with the file's name and the reason.

**Test.** `test/bugs/files/A-run-exits-0-though-its-write-was-dropped`

**Cost.** They also fail if the program did see the error, which the mount cannot know.

**Tried afterwards.** An append to a file that another mount had removed, and to one that it had replaced: `tine run` failed, and named the file. A new file whose directory another mount renamed kept its write.
