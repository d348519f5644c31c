# A merge fills a column added with DEFAULT NULL from its domain

**Showed.** A fork added a column of a domain that has a default, with `DEFAULT NULL`. Its rows held NULL. After the merge, main's earlier rows held the domain's default.
The same happened when main changed the domain's default meanwhile: they held the new one.

**Found by.** Whoever tried to break the fix to [domains' defaults](refresh-keeps-a-domains-old-default.md). It is older than that fix.

**Cause.** `builder.columns` (`ddl/build_table.go`) adds the column with no `DEFAULT` when the earlier rows are to hold NULL, so PostgreSQL takes the domain's.

**Fix.** A column whose own default is NULL is added with that.

**Second fix.** That missed a fork that had since dropped or changed the default, or given the domain one afterwards. A column that the fork keeps beside its rows, with no value for earlier ones, is now added with NULL too (`beganNull`).
The first try refused a fork that filled the column and then made the domain refuse NULL, so `NOT NULL` and `CHECK (VALUE IS NOT NULL)` are left as they were. Most other checks that have come to refuse NULL are conflicts.

**Test.** The script of this name in `test/bugs/merges`, and `B-merge-fills-a-column-from-its-domain-once-its-null-default-is-dropped` beside it.

**Tried afterwards.** It held through a merge, a refresh, a revert and its undoing, for domains with a check or a length, plain `varchar` and `numeric`, and a table without a key. Rows kept the domain's default where NULL was set only afterwards, also if the domain refuses NULL.
The second fix held for constant and volatile defaults, arrays, and columns converted to the domain, and its test passes on PostgreSQL 15. It [refused two merges that had landed](a-filled-column-whose-domain-comes-to-refuse-null-cannot-land.md).
A row that main adds meanwhile now holds NULL and not the later default, so it conflicts if the fork has made the column `NOT NULL`.
