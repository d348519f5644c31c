# Two migrations of one table did not take turns

**Showed.** A change of type and the drop of another column queued behind a reader. They deadlocked, or the second failed on Tine's view.

**Found by.** An independent test (a model's).

**Cause.** A rehearsal lets go of its locks. Both then made a copy, or the second's findings named side tables that the first had replaced.

**Fix.** Findings name the table. A statement waits its turn before it copies, and then takes the side tables that the table has. A lock from before the rehearsal would deadlock with a transaction that writes the table and then alters it.

**Test.** `D-two-migrations-of-one-table-deadlock-once-each-has-made-its-copy` and `D-a-migration-trips-over-tines-view-if-another-has-just-replaced-the-side-tables`, in `test/bugs`.

**Cost.** A subtransaction for each table that a statement alters.
