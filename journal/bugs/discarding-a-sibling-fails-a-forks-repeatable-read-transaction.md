# Discarding a sibling failed a fork's REPEATABLE READ transaction

**Showed.** Two seconds after a sibling with 25 tables was discarded, the next trigger failed with `40001`.

**Found by.** The tester of the clients and connectors.

**Cause.** Reclaim renames a large schema of Tine's own, and every `ALTER SCHEMA` counted as a change of main's operators and casts.

**Fix.** That of a branch's generated schema does not.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.

**Tried afterwards.** Three siblings with 25 tables, enums, functions and views each were discarded, and a fourth renamed a schema of its own. A `SERIALIZABLE` transaction went on firing triggers and committed, and on a row host so did a `REPEATABLE READ` one. On main's server, the code from before failed at both levels.
