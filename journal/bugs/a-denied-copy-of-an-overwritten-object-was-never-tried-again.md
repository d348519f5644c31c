# A denied copy of an overwritten object was never tried again

**Showed.** An attached object was overwritten while the node could not list versions. Once it could, nothing copied the version, and forks lost the object when that expired.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A denied listing was taken for an empty one, every such failure was remembered as done, and a rescan then dropped the only record of the original. An archived version, a passing 403 and a missing `kms-context` went the same way.

**Fix.** A denial is told from an absence. A copy that waits for the operator gets a record in the ledger, which outlasts rescans, write-back and restarts. It is tried every few seconds, until it is made, the version is gone, or no branch needs it.

**Test.** `test/bugs/operating/A-an-overwritten-object-is-never-copied-once-the-bucket-has-denied-its-versions`, `TestCopyThatWasDeniedOutlastsARescan`.

**Cost.** While a right is lacking, up to eight copies are tried every three seconds.
