# Discarding a sibling failed a fork's REPEATABLE READ transaction

**Showed.** Two seconds after a sibling with 25 tables was discarded, the next trigger failed with `40001`.

**Found by.** The tester of the clients and connectors.

**Cause.** Reclaim renames a large schema of Tine's own, and every `ALTER SCHEMA` counted as a change of main's operators and casts.

**Fix.** That of a branch's generated schema does not.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.
