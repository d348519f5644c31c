# A row host stalled on an older version of an extension

**How it showed.** Every new fork's first connection waited.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The host revoked rights on a signature that its own version lacks.

**Fix.** It then revokes them on every function of that name.

**Test.** `test/bugs/main/C-row-host-stalls-on-an-older-version-of-pg-stat-statements`

**Cost.** The host still installs its default version.
