# A merge gave a policy back to a role

**Showed.** After `DROP OWNED` or the renaming of a role, a merge wrote the policy with its old roles.

**Found by.** An independent test of the design (a model's).

**Cause.** The table's description was stale until the audit came round.

**Fix.** `DROP OWNED` has such tables described again. A merge describes those that it alters under its lock, and starts again if one was stale.

**Test.** `test/bugs/rights/A-a-merge-gives-a-policy-back-to-a-role-that-drop-owned-took-off-it`, `test/bugs/rights/A-a-merge-guesses-an-owner-or-passes-what-secures-a-table`.

**Cost.** One description of each altered table.
