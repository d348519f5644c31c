# A local mount accepted writes past the nodes' limit on bytes

**How it showed.** With the limit of 100 GiB lowered to 64 MiB, a local mount accepted writes that its branch then refused.

**Found by.** Reading the code (a model's).

**Cause.** A local mount counted contents against its room only under `--max-bytes`.

**Fix.** It always counts them. Far from the limit, 32 bytes count as one, so that it seldom asks.

**Test.** `test/bugs/files/C-a-local-mount-past-the-nodes-limit-on-bytes-leaves-a-branch-that-cannot-be-read`. It starts near the limit, so the approach from afar is not tested.

**Cost.** With a limit on names of 512 MiB, a writer waits for a commit once in each GiB, and every 4 MiB in the last 4 GiB.
