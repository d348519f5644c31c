# A row host misread a regclass of a table whose row type is used

**How it showed.** If a function took a table's row, a `regclass` that named the table read as a number in a fork on a row host.

**Found by.** The tester of the fixes to stored `regclass` values.

**Cause.** The host has a composite type of that table's name, so the value could be read there, under the host's OID.

**Fix.** The host refuses the table that holds such a value, as it does for any other of main's tables.

**Test.** `test/bugs/sql/B-a-row-host-misreads-a-regclass-of-a-table-whose-row-type-is-used`.

**Cost.** Forks on a row host cannot read that table.

**Tried afterwards.** A view, a materialized view, an array and a row written later were refused too. A partition whose row type is used, and a composite type, were still misread.
