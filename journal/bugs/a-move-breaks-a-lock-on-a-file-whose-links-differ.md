# A move broke a local mount's lock on a file whose other names differed

**How it showed.** After `ln held late` and a reset, a second program could lock `held` beside the first.

**Found by.** Reading the local mount's moves during another fix (a model's).

**Cause.** A file stayed the same node only if all of its names were the same.

**Fix.** Each name is judged by itself. The node goes with the last.

**Test.** `TestALockOutlastsAResetThatChangesItsFilesOtherNames`

**Cost.** None.
