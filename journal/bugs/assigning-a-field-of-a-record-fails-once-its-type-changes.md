# Assigning a field of a record fails once its type changes (open)

**How it shows.** A function fills a `record` from one of two tables and assigns a field, whose type differs between them. In a fork the second call fails with `42804`.

**Found by.** The tester of the SQL door's fixes.

**Cause.** Two checks that Tine adds read the field, and PL/pgSQL ties each plan to the field's type. The assignment itself does not read it.

**Tried.** The check for a late `'now'` now reads the whole record, and only in a transaction that was begun again. The case still fails at the other, which keeps text from being converted to a `regclass`.
That one needs the field's type. Checking the whole record would refuse any that has a `regclass` in another field, or a field with no binary form, so it was left.

**Meanwhile.** Use a variable for each table, or cast the columns to one type.

**Test.** `test/bugs/sql/D-assigning-a-field-of-a-record-fails-once-its-type-changes`
