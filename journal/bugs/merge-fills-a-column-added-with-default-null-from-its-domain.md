# A merge fills a column added with DEFAULT NULL from its domain

**Showed.** A fork added a column of a domain that has a default, with `DEFAULT NULL`. Its rows held NULL. After the merge, main's earlier rows held the domain's default.
The same happened when main changed the domain's default meanwhile: they held the new one.

**Found by.** Whoever tried to break the fix to [domains' defaults](refresh-keeps-a-domains-old-default.md). It is older than that fix.

**Cause.** `builder.columns` (`ddl/build_table.go`) adds the column with no `DEFAULT` when the earlier rows are to hold NULL, so PostgreSQL takes the domain's.

**Fix.** A column whose own default is NULL is added with that.

**Still open.** If the fork has since dropped or changed that default, its description does not tell this from a domain with constraints, whose rows land whole. Adding every such column with NULL would fail on a domain that refuses it.

**Test.** The script of this name in `test/bugs/merges`. `B-merge-fills-a-column-from-its-domain-once-its-null-default-is-dropped`, beside it, is expected to fail.

**Tried afterwards.** It held through a merge, a refresh, a revert and its undoing, for domains with a check or a length, plain `varchar` and `numeric`, and a table without a key. Rows kept the domain's default where NULL was set only afterwards, also if the domain refuses NULL.
