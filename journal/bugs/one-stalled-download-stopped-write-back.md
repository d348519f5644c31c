# One stalled download stopped the write-back of every object

**Showed.** One reply stopped in its body, with its connection open. No object was written back again, and `tine status` named no cause.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Only the wait for headers had a limit, and write-back holds its lock through a step.

**Fix.** Every request to a bucket is given up once the server has sent nothing for 30 s, or taken nothing for 60 s, and is repeated. So is a download that breaks off.

**Test.** `test/bugs/operating/C-one-stalled-download-stops-the-write-back-of-every-object`, `TestStalledTransfersAreGivenUp`.

**Cost.** A timer for each read of a body.
