# The revert of a refresh left a fork with main's later collation

**Showed.** Main replaced a collation, a fork took main, and reverted that. It still compared by the new one. If main had dropped a table with its collation or range type, the revert brought the table back,
but the fork could not name those, or alter the table.

**Found by.** Whoever tried to break [the fix to the moves that a refreshed fork follows](a-refreshed-fork-follows-mains-earlier-moves-of-types.md), which caused it. Its author had named the gap.

**Cause.** The refresh drops the fork's notes of where main has kept the old ones, and the revert did not bring them back.

**Fix.** The revert's generation records them again, unless a column has what goes by the name now (`ddl.Restored`).
At first a revert of that revert kept them, so the fork compared by the old collation, as whoever reviewed the fix found. It now drops them (`ddl.Unrestored`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** A generation's delta has a new optional field, `restored`.

**Tried afterwards.** With a replaced collation and range type: a refresh, its revert, the revert of that, a second refresh, and a merge into main with new columns of both. Each step gave the right ones.
