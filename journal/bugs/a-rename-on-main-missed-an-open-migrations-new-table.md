# A rename on main missed an open migration's new table

**How it showed.** One transaction of main created a table with a default of an enum, while another swapped that enum's labels. Forks then took the default by its old name, which was another label. So it was with a renamed schema, and a domain's new default.

**Found by.** An independent reader (a model) of [another fix](altering-a-type-waits-for-as-long-as-migrations-roll-back.md). Whoever fixed it found the other two.

**Cause.** A rename has the object's users described again. No catalog shows a user that is yet to be committed, and PostgreSQL, which stores no names, takes no lock for one.

**Fix.** A statement shares an advisory lock on each object that it begins to use, before it describes anything. A rename or change takes that whole, before it looks for users (`newcomers.sql`).
One lock for all objects was not built: every new migration would queue behind a waiting rename.

**Test.** `main/B-a-forks-default-is-another-label-after-a-rename-beside-an-open-create-table`, `main/B-a-fork-misses-a-rename-beside-an-open-create-table`

**Cost.** One query of `pg_depend` in each DDL statement. Such a rename and such a migration wait for each other, and deadlock if the one also needs a table that the other has written.
