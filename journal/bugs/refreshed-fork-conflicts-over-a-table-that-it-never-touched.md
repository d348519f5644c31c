# A refreshed fork conflicted over a table that it never touched

**How it showed.** Main made an index again, a fork took main, and main dropped the table. The fork could then neither land nor refresh.

**Found by.** The tester of the clients and connectors.

**Cause.** A table's definition listed its indexes and constraints in the order in which they were made, which a merge does not keep.

**Fix.** They are listed by name.

**Test.** `test/bugs/migrations/D-refreshed-fork-conflicts-over-a-table-that-it-never-touched`

**Cost.** None.

**Tried afterwards.** A fork that made an index again landed after main had added a column to the table.
