# A large object from before versioning was said to be gone

**Showed.** On SeaweedFS, a fork could not read an overwritten object of 24 MB, though its version `null` was whole.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Versions were chosen by the ETag in the listing, and for such a version SeaweedFS lists one that the object never had.

**Fix.** The version `null` is always asked for its own ETag, in reads and in write-back's look at what it has displaced.

**Test.** `test/bugs/operating/B-a-large-object-from-before-versioning-is-said-to-be-gone-once-overwritten`.

**Cost.** At most one more `HEAD`.
