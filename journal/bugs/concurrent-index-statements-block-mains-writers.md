# Concurrent index statements blocked main's writers

**Showed.** Beside overlapping transactions of two seconds, an `UPDATE` on main waited over a second for a lock during `CREATE INDEX CONCURRENTLY` and `DROP INDEX CONCURRENTLY`.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** The statement's event trigger makes or drops the same index on the table's history, which every writer uses. Inside a transaction it cannot do that concurrently.

**Fix.** It waits 100 ms for the history's lock. Failing that, the audit tries once a minute, and waits 200 ms.

**Still open.** A history's index of text or of an expression is dropped at once, behind that lock, since it would reject values that main takes again. And writers wait while the history's index is built.
Marking it dead in the catalog was given up: a writer's open transaction can keep a plan that reads it. A concurrent statement in the background was too: it deadlocks with the migration's next statement, which PostgreSQL may choose to end.

**Test.** `test/bugs/main/C-concurrent-index-statements-block-mains-writers`, and `TestAConcurrentIndexLeavesABusyHistoryToTheAudit`. What is open: `test/bugs/main/C-concurrent-drop-of-an-index-of-text-blocks-mains-writers`.

**Cost.** Until the audit gets its lock, forks' searches by that index scan the history.

**Tried afterwards.** Three indexes were made and two dropped concurrently under overlapping writers, which left the history out of step. Main then widened, retyped and dropped those columns and wrote a long value. Two forks read what they should. Waits were not timed.
