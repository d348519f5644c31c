# A revert's refill forgot main's deletions

**Seen.** After the revert of a change of type, an earlier fork's update brought back a row that main had deleted, and a refresh never removed that row.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The revert refills the table under new side tables, which earlier forks count as continuing the old. The new history had only the keys that the refill wrote.

**Fix.** `carryHistory` marks every other key of the old histories as written by the revert. A table with no key had a second fault, found by reading: a refresh took the new ledger for a continuation of the old. It now copies the table (`begunAnew`).

**Test.** The script, and `TestARevertsRefillKeepsMainsDeletions`.

**Cost.** The revert reads the old history once. The upgrade does the same for a table with a key that 0.4.0 refilled (`upgrade/5/refills.sql`, `TestTheUpgradeMendsAnEarlierRefill`), so a fork from before the upgrade that inserts one of those deleted keys has a conflict.

**Tried afterwards.** Random histories with changes of type, dropped columns, reverts and reverts of reverts held. A table that 0.4.0 had refilled was mended by the upgrade, with and without a row host.
