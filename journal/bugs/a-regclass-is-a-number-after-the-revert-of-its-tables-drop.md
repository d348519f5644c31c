# A regclass is a number after the revert of its table's drop

**Showed.** A fork dropped a table that a `regclass` value named, and landed. The revert brought the table back, and the value read as a number. The revert of another table's drop left it alone.

**Found by.** Whoever fixed [the same for a fork's new table](a-regclass-that-names-a-forks-new-table-lands-as-a-number.md), by reading. The tester of the known issues made it happen.

**Cause.** The revert makes the table again under another OID. The row is in neither merge, so nothing looks at it.

**Fix.** Such a revert on main is a conflict, at each column whose values named, before the merge, an object that comes back. Ours goes on, so the dropped table's data can always be had, and the values are then written again by hand.
The same goes for `regtype`, `regproc`, `regprocedure` and `regnamespace`.

**Not built.** Rewriting the rows, since that needs writes that the merge never made, to keys among others. `merges/D-a-revert-cannot-give-a-regclass-its-table-back` asks for it, and is open.

**Not covered.** A value inside a composite, or one that names an index or a row type. A row that has been removed since the merge still makes the conflict.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A revert that brings an object back to main reads each table that has a column for its kind.

**Tried afterwards.** Five reverts of drops that no value named landed with no conflict, beside `regclass` columns that the merge had added, renamed, retyped or dropped. The changed case fails on the earlier build.

**Fixed later.** [`merges/B-a-revert-misses-a-regclass-in-a-composite-or-of-an-index-or-row-type`](a-revert-misses-a-regclass-in-a-composite-or-of-an-index-or-row-type.md).
