# Altering a type waited for as long as migrations rolled back

**Showed.** Two sessions of main each altered a table and rolled back, so that one transaction was always open. A change of an unrelated composite type's attribute was still waiting after ten more. So were a domain's new check and the rename of an enum's label.
The first got through if the migrations committed. `ADD VALUE` was not held up.

**Found by.** Whoever fixed [the same for a `DROP`](dropping-a-schema-waits-for-as-long-as-migrations-roll-back.md), by reading. The tester of the known issues made it happen.

**Cause.** The rehearsal needs all of its first rows of `pg_depend` free at once. A rollback leaves the same rows for the next migration to hold.

**Fix.** It waits only for the tables that are made of the type. That was tried alone at first, and undone: an open migration that gives a table its first use of the type shows in no catalog, so the two passed each other.
Such a migration [now takes a lock](a-rename-on-main-missed-an-open-migrations-new-table.md).

**Test.** The script of this name in `test/bugs/main`.

**Cost.** None known.
