# A sync guessed whether its commit had landed

**How it showed.** A sync was killed between its commit and the reply, and another client took that commit back. The next sync made it again. And a commit that a slow gateway had held landed after a later sync was acknowledged.

**Found by.** An independent test of the clients (a model's).

**Cause.** The state noted the contents that were sent, and not the commit. Nothing kept a late one out.

**Fix.** Each commit leaves [a postmark](../checkouts.md#what-the-branch-has-of-a-checkouts-commits). The next sync asks for it, and bars the commit if there is none.

**Test.** `test/bugs/files/A-a-sync-that-is-run-again-undoes-anothers-later-change`, `B-a-killed-syncs-commit-lands-after-the-next-sync-is-acknowledged`, and `TestACheckoutEndsAsAMountDoes`.

**Cost.** One more call for each sync, and one record for each commit, which stays as long as the branch.
