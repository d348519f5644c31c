# Main's generated column beside a whole-row trigger stopped a fork's DDL

**Showed.** Main made a `BEFORE` trigger with `NEW.*` in its `WHEN`, and then added a generated column. A fork could not alter that table (`0A000`).

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** PostgreSQL allows the two only if the trigger comes first, and the scratch copy made all columns first.

**Fix.** The copy is made with the columns before the first generated one, then the trigger, then the rest (`ddl/whole_row.go`). A fork is refused only the statement that makes the pair.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Not covered.** A partitioned table, whose partitions would have to come before the column too (`D-partitioned-table-with-a-generated-column-and-a-whole-row-trigger-cannot-be-altered`, open and not tried), and a trigger function that names the table with its schema.
