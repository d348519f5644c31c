# A regclass is a number after the revert of its table's drop (open)

**Showed.** A fork dropped a table that a `regclass` value named, and landed. The revert brought the table back, and the value read as a number. The revert of another table's drop left it alone.

**Found by.** Whoever fixed [the same for a fork's new table](a-regclass-that-names-a-forks-new-table-lands-as-a-number.md), by reading. The tester of the known issues made it happen.

**Cause.** The revert makes the table again under another OID. The row is in neither merge, so nothing looks at it.

**Not fixed.** Two ways were weighed, and neither was built. `aliasRules` sees only the rows that land, so it cannot find this one. A conflict over any row that holds the old OID would keep a dropped table's data from coming back, for the sake of a reference. Rewriting such rows needs a scan of every table with such a column, and writes that the merge never made, to keys among others.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
