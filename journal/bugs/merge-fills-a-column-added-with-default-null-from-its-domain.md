# A merge fills a column added with DEFAULT NULL from its domain

**Showed.** A fork added a column of a domain that has a default, with `DEFAULT NULL`. Its rows held NULL. After the merge, main's earlier rows held the domain's default.
The same happened when main changed the domain's default meanwhile: they held the new one.

**Found by.** Whoever tried to break the fix to [domains' defaults](refresh-keeps-a-domains-old-default.md). It is older than that fix.

**Cause.** By reading, `builder.columns` (`ddl/build_table.go`) adds the column with no `DEFAULT` when the earlier rows are to hold NULL, so PostgreSQL takes the domain's.

**Open.** No fix was tried. Adding the column with `DEFAULT NULL`, and dropping that where it has no default of its own, may do.

**Test.** The script of this name in `test/bugs/merges`.
