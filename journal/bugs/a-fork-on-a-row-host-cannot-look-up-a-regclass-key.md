# A fork on a row host cannot look up a `regclass` key (open)

**Showed.** With a `regclass` as the primary key, `WHERE relation = 't'::regclass` failed with `relation "t" does not exist`, in a query and in an update. Without a row host the query works.

**Found by.** The tester of [the fix for a `regclass` from a row host](a-regclass-from-a-row-host-lands-as-another-relation.md). It fails before that fix too.

**Cause.** Not traced. The message suggests that the cast reaches the host's server as written, where main's table does not exist.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
