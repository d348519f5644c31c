# A write with an id that was drawn again was never made

**How it showed.** Two forked workers of one process each moved an object with pyarrow. Both succeeded, and the second's result was gone.

**Found by.** An independent test of the connectors (a model's). An earlier one had read the same of a restored sandbox.

**Cause.** That SDK draws `amz-sdk-invocation-id` from a generator that a fork copies, and a branch keeps its answers for life. The second copy got the first's.

**Fix.** A first attempt is a repeat only if a later attempt was committed, and was not signed before it. Otherwise it is a new write, and its answer replaces the old. A first try covered only resets, which the forked workers did not need.

Two ways remain, and both need a lost request as well as a reused id: the new call's first attempt never arrives, or it is signed in the same second as the old call's retry. Nothing in those requests tells them from repeats.

**Test.** `test/bugs/assorted/A-a-write-whose-sdk-draws-an-id-again-is-acknowledged-and-never-made`.

**Cost.** A first attempt that a gateway delivers twice is applied twice, as on S3.
