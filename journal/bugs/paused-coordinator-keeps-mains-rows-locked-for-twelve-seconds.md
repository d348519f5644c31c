# A paused coordinator kept main's rows locked for twelve seconds

**How it showed.** A node was paused before it had prepared a merge's rows. The repeated merge, and any writer of those rows, waited 12 s.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Recovery undid only a prepared transaction. An open one lasted until `idle_in_transaction_session_timeout`.

**Fix.** The transaction takes an advisory lock that is named after its merge, and whoever aborts the merge ends that lock's holder. A coordinator that wakes finds its merge overruled, and tries again.

**Test.** `test/bugs/core/D-paused-coordinator-keeps-mains-rows-locked-for-twelve-seconds`

**Cost.** One more lock for each merge, and a query for each that is refused or aborted. A paused node's SQL sessions still keep their locks for ten seconds.
