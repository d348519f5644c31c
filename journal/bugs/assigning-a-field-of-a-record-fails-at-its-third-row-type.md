# Assigning a field of a record fails at its third row type (open)

**Showed.** A fork's function fails with `42804` when it assigns a field of a `record` that has held whole rows of three tables, which differ in that field's type.

**Found by.** Whoever fixed [the same for two types](assigning-a-field-of-a-record-fails-once-its-type-changes.md).

**Cause.** PL/pgSQL ties the plan of Tine's check of the field to the first type, and that of its check of the whole record to the second.

**Not fixed.** Nothing more was tried. Use a variable for each table.

**Test.** `test/bugs/sql/D-assigning-a-field-of-a-record-fails-at-its-third-row-type`, marked as open.
