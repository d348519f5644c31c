# Main's generated column beside a whole-row trigger stops a fork's DDL

**How it shows.** Main makes a `BEFORE` trigger with `NEW.*` in its `WHEN`, and then adds a generated column. A fork cannot alter that table (`0A000`).

**Cause.** PostgreSQL allows the two only if the trigger comes first, and the scratch copy makes all columns first.

**Not fixed.** Nothing was tried. The copy would have to make the trigger between two columns. Name the columns in the `WHEN`.

**Test.** `test/bugs/migrations/D-mains-generated-column-beside-a-whole-row-trigger-stops-a-forks-ddl`, which fails.
