# A regclass that named a fork's new table landed as a number

**Showed.** A fork made a table, a type and a function, and entered them in columns of `regclass`, `regtype` and `regproc`. The merge succeeded, and main read a number, an internal name and a number.
A fork that had landed a table read a number too, once a refresh brought a row of main's that named it.

**Found by.** The tester of the operator's tools.

**Cause.** Such a value is an OID. Main makes a branch's objects again under others, and rows land as they are.

**Fix.** Such a row is a conflict, which theirs settles. The merge compares the OIDs of the two sides' relations and types, and on the way into main also looks for those that only a branch's catalogs know.

**What failed.** The first version went by descriptions alone. A value of a branch's type holds the OID of the type that stands for it, and one of its function or schema a hash of the name.
Translating the values was not built: they can be keys, and main makes some objects only after the rows have landed.

**Not covered.** By reading: a revert that makes a dropped object again, and a merge that makes one of main's again, leave the rows that name it with its old OID.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One more query for each such column of a table that lands. The row has to be written again in the target.

**Tried afterwards.** Rows that name tables, views, sequences, partitions and types which the fork has altered, in merges, refreshes and second merges, met no false conflict. A row that names a view which the merge makes again still lands as a number. On a row host, a row that named a materialized view of main once landed as an internal name, and a merge of a hundred such rows did not end in 30 s, before this fix too.

In a second trial, rows that name a renamed or rewritten table, a replaced view or a replaced function landed rightly. Both conflicts that it met stood where a wrong name used to land. It missed [a refresh's `regproc`](a-regproc-that-a-refresh-brings-is-a-number.md).
