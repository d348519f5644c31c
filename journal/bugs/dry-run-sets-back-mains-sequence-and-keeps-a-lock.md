# A dry run set main's sequence back, and left a lock held

**Showed as:** after `merge --dry-run` of a fork whose check called `setval` and `pg_advisory_lock`, main's insert failed on a duplicate key.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** a merge runs the source's code on main, and a rollback undoes neither call.

**Fix:** around each statement that may run the source's code, `tine.withhold` revokes the built-in functions that outlast a rollback, inside the merge's own transaction. A call is then a conflict. Rights catch what reading the code could not, such as `EXECUTE`, and hold for a sequence's owner too.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** merges that bring code take turns. Main's own checks and defaults cannot call those functions in such a merge. `nextval` still draws values.
