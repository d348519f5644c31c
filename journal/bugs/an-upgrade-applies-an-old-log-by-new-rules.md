# An upgrade applied an old log by new rules

**How it showed.** 0.6.0 acknowledged a rebase and then three forks, and its node was killed. After the upgrade each fork had the rows and objects of the one before it. If instead one node of three had been down, the copies of the manifest differed for good. No release had this bug.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A node applies again what it had not flushed. A fix made the new code refuse that rebase, so each later branch got an id that was one less. Eight more rules had changed under old commands.

**Fix.** Each command carries its proposer's format, and one without is applied as 0.6.0 did. [The decision](../logs-of-earlier-releases.md).

**Test.** `test/bugs/operating/A-an-upgrade-after-a-crash-gives-each-fork-anothers-rows-and-objects`, and `TestAnEarlierReleasesLogAppliesAsItDidThen` in `internal/manifest`.

**Cost.** Three bytes in each command.
