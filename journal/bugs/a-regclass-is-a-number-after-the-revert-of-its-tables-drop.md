# A regclass is a number after the revert of its table's drop (open)

**Showed.** A fork dropped a table that a `regclass` value named, and landed. The revert brought the table back, and the value read as a number. The revert of another table's drop left it alone.

**Found by.** Whoever fixed [the same for a fork's new table](a-regclass-that-names-a-forks-new-table-lands-as-a-number.md), by reading. The tester of the known issues made it happen.

**Cause.** The revert makes the table again under another OID. The row is in neither merge, so nothing looks at it.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
