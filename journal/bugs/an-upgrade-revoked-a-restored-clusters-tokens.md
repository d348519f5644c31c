# An upgrade revoked a restored cluster's tokens

**Showed.** A cluster that 0.4.0 had restored lost every token when it was upgraded.

**Found by.** An independent test of the first fixes (a model's).

**Cause.** Tokens were revoked by the entry that begins a restore's epoch. 0.4.0 wrote none, so the upgrade did.

**Fix.** A restore leaves the tokens out as it loads the backup, and the entry no longer revokes anything.

**Test.** `test/bugs/operating/D-an-upgrade-revokes-every-token-of-a-cluster-that-was-once-restored`.

**Cost.** None.
