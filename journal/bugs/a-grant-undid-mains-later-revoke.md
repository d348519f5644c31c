# A grant undid main's later revoke

**Showed.** A fork's `GRANT … ON ALL TABLES` opened a table that main had closed since.

**Found by.** An independent test of migrations (a model's).

**Cause.** Nothing knew main's rights at the fork.

**Fix.** Cuts of main [date each change of a right](../rights-as-state.md), and a statement that would undo an unseen one is a conflict.

**Test.** `test/bugs/rights/A-a-forks-grant-on-all-tables-undoes-a-revoke-that-main-made-since`, `test/bugs/rights/A-a-forks-grant-undoes-mains-change-by-another-route`.

**Cost.** Two new tables. The first cut of main after DDL reads all rights three times, and takes two more round trips. A merge that grants holds up main's own grants until its verdict.
