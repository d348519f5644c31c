# Assigning a field of a record fails once its type changes

**How it shows.** A function fills a `record` from one of two tables and assigns a field, whose type differs between them. In a fork the second call fails with `42804`.

**Found by.** The tester of the SQL door's fixes.

**Cause.** Two checks that Tine adds read the field, and PL/pgSQL ties each plan to the field's type. The assignment itself does not read it.

**Tried.** The check for a late `'now'` now reads the whole record, and only in a transaction that was begun again. The case still failed at the other, which keeps text from being converted to a `regclass`.
That one needs the field's type. Always checking the whole record would refuse any that has a `regclass` in another field, or a field with no binary form.

**Fix.** The field is checked as before. Only if its plan no longer fits is the whole record checked instead.

**Still fails.** Such a record is refused once the field's type has changed. So is, with `42804`, a variable that has held whole rows of three named types that differ in the field.

**Test.** `test/sql/testdata/scripts/variables.sql` and `test/bugs/sql/D-assigning-a-field-of-a-record-fails-once-its-type-changes`

**Cost.** Each assignment to a field of a `record` opens a subtransaction, which writes nothing.

**Tried afterwards.** Fields assigned in handlers, in procedures that commit, in deferred triggers, in parallel-safe functions, and by `GET DIAGNOSTICS` and `FETCH` held on 18 and 15. A labelled `FOR` whose target is a field of a record fails with `42601`, as it did before.
