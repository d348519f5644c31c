# A slow batch put an attach's listing back to its start

**Showed.** `TestListingResumes` failed in one of five runs on a busy machine: after six batches, the status said that nothing was adopted.

**Found by.** Whoever fixed write-back, by running the tests under load.

**Cause.** By reading: each batch stores the place that was safe when it began, and batches commit in any order. The fourth stores the very start. Nothing was lost, but the listing began again.

**Fix.** The start is not stored.

**Test.** That test. It cannot force the order.

**What is left.** The place can still go back by three batches.
