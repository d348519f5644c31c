# A reader of all data got hidden values from what main keeps

**Showed.** A role with `pg_read_all_data` read a dropped column's values in rows that a policy hides. On a managed main it also read the copy of a table from before a migration, and could no longer dump a table that had once had row security.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A dropped column's commonest value is in `tine.kept` and in a function's body, and that function gave any row's value to whoever called it. `tine.ends` has values too. A managed main closed only a table's current history, and never opened it again.

**Fix.** A table with row security gets no commonest value, and its lookup refuses that role. Both of Tine's tables are closed; a managed main, whose dumps have them, notes no ends for such a table. There all of a table's histories and kept columns now follow its row security, on and off.
The first refusal went by the session's role alone, and so failed such a role's own updates, whose history needs the lookup. Another tester found that: `B-a-role-that-reads-all-data-cannot-update-main-once-a-column-is-dropped`.

**Test.** `test/bugs/main/A-a-reader-of-all-data-*`, `A-a-managed-mains-earlier-copy-of-a-table-stays-open-once-it-has-row-security` and `D-a-managed-main-cannot-be-dumped-once-a-table-has-had-row-security`.

**Cost.** Dropping a column of such a table copies all its values that are not null. On a managed main, forks read such a table from its end more slowly once main has appended much.

**Still open.** A dropped table's history stays closed, so that role's dump fails: `D-a-managed-main-cannot-be-dumped-once-a-table-with-row-security-is-dropped`. With `--enable-row-security` it works, and loads.
So it did when the history was added by hand to the extension that keeps versions out of dumps. That was not built. Reclaim and detach would have to take it out again, and kept columns were not tried.
