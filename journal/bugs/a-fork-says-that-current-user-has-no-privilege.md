# A fork said that `current_user` has no privilege

**Showed.** `has_table_privilege(current_user, …)` and its kin were false, and the forms with parameters failed with `42P18`.

**Found by.** The tester of the clients and connectors.

**Cause.** Given a role, the real catalogs were asked. Given none, the arguments were dropped.

**Fix.** The branch's own role gets the same answer as no role, for its database too. Parameters keep a use.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.

**Tried afterwards.** Names, OIDs, NULLs and parameters held. [A set of privileges](a-privilege-function-cannot-take-a-set.md) did not.
