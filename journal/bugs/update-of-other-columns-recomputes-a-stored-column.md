# An update of other columns recomputes a stored column

**Showed.** Main replaced the function of a stored generated column. A fork then updated an unrelated column, and the stored value went from 110 to 120. On main it stays 110.

**Found by.** The tester of clients and migrations, as a lead. Another tester confirmed it.

**Cause.** PostgreSQL computes again only the stored columns whose inputs an update sets, unless the table has a `BEFORE UPDATE` row trigger. A fork's writer computed all.

**Fix.** The writer knows which inputs its statement sets, and follows the same rule for each partition. A row that moves between partitions is computed afresh.

The first version failed its test on PostgreSQL 15, whose upserts and `MERGE` compute every stored column. A fork's now do so there too. That 16 and 17 follow 18 was not tried.

**Still differs.** A merge into main [computes some rows' again](a-merge-into-main-recomputes-a-stored-column.md). In `MERGE`, PostgreSQL counts the columns that any clause sets, and a fork those of the clause that acts.

**Test.** `test/sql/testdata/scripts/stored.sql` and `test/bugs/sql/B-update-of-other-columns-recomputes-a-stored-column`.

**Cost.** A table has a writer for each set of inputs that its updates assign.

**Tried afterwards.** About 85 statements against PostgreSQL 18, and 15 with a row host: subscripts, fields, views that swap names, upserts, `MERGE`, cascades, partitions with triggers, keyless tables, and columns renamed or added in the fork. On 15, also two sessions on one row, and a replaced function. No stored column was wrong.
