# Detach dropped a user's role that was named like Tine's

**How it showed.** The role `tine_branch_admins` and its table were gone after `tine detach`.

**Found by.** The tester of the operator's tools.

**Cause.** Tine's roles were matched by their prefix.

**Fix.** They are matched by the exact forms that every release has given them.

**Test.** `test/bugs/operating/A-detach-drops-a-users-role-named-tine-branch-something-and-its-tables`.

**Cost.** None.
