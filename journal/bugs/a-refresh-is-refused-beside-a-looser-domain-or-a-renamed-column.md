# A refresh was refused beside a looser domain or a renamed column

**Showed.** A fork added a column of a domain, and main dropped that domain's check or gave it a default. Or a fork passed one column's name to another, and main added a row to a table with a check that calls a function. Both refreshes had landed, and were now refused.

**Found by.** The tester of the fixes to a branch's constraints.

**Cause.** [One fix](a-merge-into-a-branch-lands-a-new-column-that-breaks-its-domain.md) counted any change to a domain. [Another](a-not-valid-check-in-the-source-lets-rows-past-a-branchs-valid-one.md) came with a guard that trusted none of a table's checks once any name had passed to another column.

**Fix.** A domain counts only if it has gained a check or `NOT NULL`. A check is run again only if its text may name such a column.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** A new check or `NOT NULL` on the domain is still refused, and four refreshes with a constraint on a reused name were conflicts. [A domain over the checked one](a-refresh-lands-a-check-on-the-base-of-a-new-columns-domain.md) is missed, and [a name within another](a-refresh-is-refused-if-a-reused-columns-name-is-part-of-a-checks-text.md) is still refused.
