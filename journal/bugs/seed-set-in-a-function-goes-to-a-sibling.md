# A seed that was set in a function went to a sibling

**How it showed.** The sibling drew the seeded number, and the session did not.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Only the word `setseed(` in the client's own text made a session keep its backend.

**Fix.** A stand-in reports the call, and the session keeps its backend. Any backend that is wiped gets a new seed.

**Test.** `test/bugs/guards/B-seed-set-in-a-function-goes-to-a-sibling`

**Cost.** Such a session holds a connection until it ends.

**What failed.** The first stand-in was in SQL, and returned NULL where `setseed` returns a void. `TestScripts/volatile` showed it.
