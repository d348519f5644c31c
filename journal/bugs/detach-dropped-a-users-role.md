# Detach dropped a user's role that was named like Tine's

**How it showed.** The role `tine_branch_admins` and its table were gone after `tine detach`.

**Found by.** The tester of the operator's tools.

**Cause.** Tine's roles were matched by their prefix.

**Fix.** They are matched by the exact forms that every release has given them.

**Test.** `test/bugs/operating/A-detach-drops-a-users-role-named-tine-branch-something-and-its-tables`.

**Cost.** None.

**Tried afterwards.** A tester detached with seven roles whose names nearly match, such as `tine_branch_scratch_x` and `tine_branch_admins_indexes`, after forks on main's server and a row host had changed their schemas. All seven kept their tables and grants. Tine's three roles and its scratch databases were gone.
