# A slow bucket was left with spare markers

**How it showed.** Up to seven markers, where one is needed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Each probe that timed out had put a marker with a new random name.

**Fix.** There is one [owner record](second-cluster-on-the-same-stores-deletes-the-firsts-writes.md) at a fixed name, and only the attach itself makes it.

**Test.** `test/bugs/core/D-slow-bucket-is-left-with-spare-markers`

**Cost.** Spare markers of earlier releases stay until a detach.
