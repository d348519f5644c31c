# The new program could not back up older nodes

**Showed.** Before an upgrade, `tine backup` failed against 0.6.0's nodes. No release had this.

**Found by.** An independent review of the fixes (a model's).

**Cause.** Those nodes refuse the step that reads the bucket's clock.

**Fix.** The client then goes by its own clock.

**Test.** `test/bugs/operating/D-this-release-cannot-back-up-the-cluster-that-it-is-to-upgrade`.

**Cost.** Such a backup does not allow for a difference between the clocks.
