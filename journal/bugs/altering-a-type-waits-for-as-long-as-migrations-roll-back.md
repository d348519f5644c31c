# Altering a type waited for as long as migrations roll back

**Showed.** Two sessions of main each altered a table and rolled back, so that one transaction was always open. A change of an unrelated composite type's attribute was still waiting after ten more. So were a domain's new check and the rename of an enum's label.
The first got through if the migrations committed. `ADD VALUE` was not held up.

**Found by.** Whoever fixed [the same for a `DROP`](dropping-a-schema-waits-for-as-long-as-migrations-roll-back.md), by reading. The tester of the known issues made it happen.

**Cause.** The rehearsal needs all of its first rows of `pg_depend` free at once. A rollback leaves the same rows for the next migration to hold.

**Fix.** `ALTER TYPE` and `ALTER DOMAIN` wait only for the rows of what is made of a type that they name, at any remove. One whose name has Unicode escapes waits for all, as before.

**Test.** The script of this name in `test/bugs/main`. `B-altering-a-type-beside-an-open-migration-of-its-table-leaves-forks-alone` has a migration that it must not pass.

**Cost.** One walk of the type's dependants, when a row is busy.
