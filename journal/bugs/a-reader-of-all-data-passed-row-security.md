# A reader of all data passed row security

**Showed.** A role with `pg_read_all_data` read a row that a policy hid from it, and a fork's unmerged rows, in Tine's own tables and views.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Only the lack of grants protected those, and that role needs none.

**Fix.** Tine's tables of rows have row security with no policy. Views that read past it call a guard, which refuses such a role when the query is planned. On a managed main, whose dumps have the history, that is closed only if its table has row security.

**Test.** `test/bugs/main/A-attach-lets-a-reader-of-all-data-past-row-security`.

**Cost.** A call of the guard in each plan of those views, and one for each column of a table with row security.
