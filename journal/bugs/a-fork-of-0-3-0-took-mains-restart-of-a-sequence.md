# A fork of 0.3.0 took main's restart of a sequence

**Showed.** After the upgrade, the fork's `last_value` and its export said 1, though it had keys up to 50. It could not read a sequence that main had dropped.

**Found by.** An independent test of upgrades and exports (a model's).

**Cause.** Before 0.4.0 a branch's draws were not recorded, so one that had written is shown the shared sequence. 0.3.0 fell back on the cut's reading if that had gone back, and 0.4.0 lost the rule.

**Fix.** Such a branch, and each cut of it, shows its own last use if one is recorded. Otherwise it shows the furthest of the shared sequence and its ancestors' readings. The cuts of 0.1.0 and 0.2.0 have no readings, so until it draws a fork of those still shows the shared sequence.

**Test.** `operating/B-after-an-upgrade-from-0-3-0-*`.

**Cost.** One more query when a fork of a fork reads a sequence that neither has used.
