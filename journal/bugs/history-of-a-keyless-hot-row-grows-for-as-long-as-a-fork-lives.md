# The history of a hot row without a key grew for as long as a fork lived

**Seen.** With one snapshot, 50 such rows left 100 entries in each round of reclaim.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** An addition and a removal cancelled only if one round saw both.

**Fix.** Each round counts the removals that it leaves. Once they pass a quarter of the ledger's size at its last sweep, one statement examines all of it (`pruneLedger`).
Of equal entries the latest go, so that a merge's own stay for its revert.

**Test.** The script, and `TestALedgersEntriesCancelAcrossRounds`.

**Cost.** A sweep sorts the whole ledger. A table that only grows is never swept. The counts are in memory, so a node's first round that leaves a removal sweeps.
