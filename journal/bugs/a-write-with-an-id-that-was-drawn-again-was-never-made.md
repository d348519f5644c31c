# A write with an id that was drawn again was never made

**How it showed.** Two forked workers of one process each moved an object with pyarrow. Both succeeded, and the second's result was gone.

**Found by.** An independent test of the connectors (a model's). An earlier one had read the same of a restored sandbox.

**Cause.** That SDK draws `amz-sdk-invocation-id` from a generator that a fork copies, and a branch keeps its answers for life. The second copy got the first's.

**Fix.** A first attempt that was signed after the committed one is a new write, and its answer replaces the old. One of the same second gets the old answer if it would change no object, and is refused otherwise.
A first try covered only resets, which the forked workers did not need. A second took every first attempt for new, and a reader showed that a proxy's copy then overwrote a later write.

Ways remain, in which nothing tells a new call from a repeat: its first attempt never arrives, or it is signed in the same second as the old call's retry.

**Test.** `test/bugs/assorted/A-a-write-whose-sdk-draws-an-id-again-is-acknowledged-and-never-made`.

**Cost.** 18 bytes in each stored answer. A second worker within one second gets a 409.

**An independent reading (a model's)** checked the open case, `A-a-retry-with-an-id-that-was-drawn-again-is-acknowledged-and-never-made`, against `bucket/once.go`. The claim holds. Tine sees a copy, a put of its source, and a second attempt at the copy.
That may be a new call, or the old one's retry after a lost reply, which P83 forbids it to apply again. The signature is fresh in both, and an address or a connection can change in both.
The silence is a choice, though. A retry could be rehearsed as a twin is, and refused if it would now change an object. That would fail every true retry that another write has overtaken, which P83 says gets the first answer. It was not built.

**It was built for 0.7.0.** Every attempt that meets a stored success is now rehearsed. It gets that answer only if the object is as it asks, and otherwise a 409.
Rehearsing a retry exactly as a twin would have refused the commonest true one: a conditional put whose own first attempt has spoiled its condition. So a retry that would be refused passes while the object still has the ETag that the first attempt left.
Two workers that draw one id for one conditional write of the same bytes can therefore both be told that it was made. It was, once.
