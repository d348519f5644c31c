# A grant undid a revoke that it had not seen

**Showed.** A prepared branch's grant undid its winner's revoke, a rollout's undid its sibling's in their parent, and a revert gave back what had been revoked again.

**Found by.** An independent test (a model's).

**Cause.** A revoke that changed nothing on main left no date. Merges between branches, and reverts, compared nothing.

**Fix.** A merge dates each right that it names. A revert reads those dates, and a merge into a branch compares the two sides' last words.

**Test.** In `test/bugs/rights`: `A-a-prepared-branch-that-lands-after-its-winner-undoes-the-winners-revoke`, `A-a-rollouts-grant-undoes-its-siblings-revoke-if-both-land-through-their-parent`, `A-a-revert-gives-back-a-right-that-a-later-merge-or-an-engineer-revoked`, `A-a-revert-grants-again-what-a-later-merge-has-revoked-too`.

**Cost.** A row for each role and privilege that a merge names, which replaces any earlier one. The first cut after such a merge is taken twice.
