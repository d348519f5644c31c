# One mount could take any amount of the shared memory

**Showed.** 2 GB written to 400 open files took the mount process to 3.9 GiB.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Each draft was bounded, but not their sum.

**Fix.** A writer first commits the largest drafts while its mount has 128 MiB in them, or 8 MiB once the process has 512.

**Test.** `test/bugs/files/C-one-mount-can-take-any-amount-of-the-shared-memory`

**Cost.** Such writers wait.

**What is left, or did not work.** One append is still held whole, up to the 2 GiB of a call.
