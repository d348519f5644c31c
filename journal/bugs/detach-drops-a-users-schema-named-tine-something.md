# Detach dropped a user's schema named like Tine's

**How it showed.** `tine detach` exited 0, and `tine_results` was gone.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `uninstall.sql` dropped every schema with the prefix.

**Fix.** It drops only the names that Tine gives, and new schemas with the prefix are refused.

**Test.** `test/bugs/operating/A-detach-drops-a-users-schema-named-tine-something`

**Cost.** Nothing.
