# A row host refused a table over a rename during its copy

**How it showed.** Main renamed a function just after it had made a table with a `regproc` of it. The row host refused that table until its definition next changed.

**Found by.** One run of the suite, in `B-a-column-of-oids-is-refused-on-every-route`.

**Cause.** A host refuses a table that it cannot read only if main's schema has no news for it. It asked that in the copy's snapshot, but PostgreSQL prints an object's latest name.

**Fix.** It asks after the failure, in a new snapshot.

**Test.** `test/bugs/merges/D-a-row-host-refuses-a-table-if-main-renames-a-function-during-its-copy`, which races.

**Cost.** One query before a refusal.
