# The mount process kept its first caller's locks and pipes

**How it showed.** `(flock 9; tine mount …) 9>lock` left the lock held for as long as any mount lived.

**Found by.** The tester of the clients and connectors.

**Cause.** Go passes on inherited descriptors that lack close-on-exec. The relay was started by the same code.

**Fix.** The process in between marks every descriptor above its socket as close-on-exec.

**Test.** `test/bugs/files/C-the-mount-process-keeps-its-first-callers-locks-and-pipes`.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
