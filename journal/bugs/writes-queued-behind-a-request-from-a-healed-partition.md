# Writes queued behind a request from a partition that had healed

**Showed.** Six seconds after a node's partition had healed, four `PutObject` calls through it got a 503: too few stand-ins could store them.

**Found by.** Run 52 of [the promise check](../promise-checks.md).

**Cause.** Small blobs go to each stand-in one request at a time. The requests that were under way as the partition began were still unanswered, until their 20 s ran out. Every blob behind them then failed untried.

**Fix.** A blob that has queued for a second goes by itself. A failed request takes with it only the copies for which nobody waits.

**Test.** `TestAPutDoesNotShareTheFateOfARequestFromAPartition`.

**Cost.** While two stand-ins are silent or slow, each waiting write has requests of its own.
