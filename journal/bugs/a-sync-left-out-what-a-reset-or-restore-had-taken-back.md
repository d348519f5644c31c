# A sync left out what a reset or a restore had taken back

**How it showed.** After a reset, a sync succeeded and sent only the edits made since the last. The branch ended as a mix that the sandbox never had. After a restore it sent nothing.

**Found by.** Independent tests of the project's record and of the operator's tools (a model's).

**Cause.** The state took every acknowledged commit to be in the branch for good.

**Fix.** Postmarks lie among the files, so they go back with them. A sync starts from the commits that the branch shows.

**Test.** `test/bugs/files/B-after-a-reset-a-sync-leaves-out-edits-that-are-still-in-the-checkout`, `B-after-a-restore-a-sync-succeeds-and-leaves-out-the-checkouts-edits`, and for old states `test/bugs/operating/B-a-checkout-of-0-6-0-syncs-wrongly-after-the-upgrade`.

**Cost.** The state has format 2, and keeps up to 200,000 changed paths of earlier commits. A rebase reads the branch's postmarks, and copies any.
