# Hosts stopped once main dropped a former key's extension

**Showed.** While a fork lived, main turned a `citext` key into `text` and dropped the extension. No host followed main again.

**Found by.** An independent test of row hosts (a model's).

**Cause.** The old side tables' key became `text`, and kept the extension's equality operator, which pulls and reclaim then named.

**Fix.** It gets the operator of `text`. The upgrade mends those that exist.

**Test.** `test/bugs/operating/C-every-host-stops-for-good-once-main-drops-the-extension-of-a-former-key`.

**Cost.** None.
