# A RESET took the transaction's snapshot

**How it showed.** `RESET timezone; BEGIN ISOLATION LEVEL REPEATABLE READ` in one query failed with `25001`, if the login had given that setting.

**Found by.** It was on the project's list of bugs with no case.

**Cause.** The door put the login's value back with `set_config`, which is a query.

**Fix.** It uses `SET` wherever that surely stores the same text. A quoted list, a custom setting and a value beyond ASCII still go the old way.

**Test.** `sql/D-a-reset-before-begin-in-one-query-fixes-the-isolation-level`

**Cost.** One short statement for each such setting, in the same trip.
