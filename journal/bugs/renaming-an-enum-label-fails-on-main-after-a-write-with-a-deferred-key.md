# Renaming a label failed after a write with a deferred key

**How it showed.** It failed with 55006.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.watch` ran `ALTER TABLE` to enable its triggers.

**Fix.** It sets `tgenabled` in the update that it made already.

**Test.** `test/bugs/main/D-renaming-an-enum-label-fails-on-main-after-a-write-with-a-deferred-key`

**Cost.** Nothing.
