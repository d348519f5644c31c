# A merge took a table out of its publication

**How it showed.** A fork dropped a column that a publication lists, and the table left the publication.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold.

**Fix.** See [the root of these](merge-drops-a-row-security-policy.md): nothing is dropped with `CASCADE`. The publication depends on the column, so this is a conflict.

**Test.** `test/bugs/migrations/A-merge-takes-a-table-out-of-its-publication`.

**Cost.** The fork still accepts the drop, which PostgreSQL would refuse.
