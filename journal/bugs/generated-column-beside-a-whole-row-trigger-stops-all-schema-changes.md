# A generated column beside a whole-row trigger stopped all schema changes

**How it showed.** Both statements succeeded in a fork. Its catalog reads and DDL then failed with `0A000`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL allows the two only if the trigger comes first, and a copy of the table makes its columns first.

**Fix.** The fork refuses the generated column.

**Test.** `test/bugs/migrations/D-generated-column-beside-a-whole-row-trigger-stops-all-schema-changes`.

**Cost.** A statement that PostgreSQL accepts is refused. A table of main's that has both is not mended by this.
