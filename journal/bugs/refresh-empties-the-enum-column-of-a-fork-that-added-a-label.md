# A refresh emptied the enum column of a fork that had added a label

**Showed.** A fork added a label to one of main's enums, landed, wrote rows and took main. That column was then NULL in each row that the fork had written.

**Found by.** Whoever fixed refreshes, in a new test of [a neighbouring fix](fork-that-altered-a-domain-cannot-write-after-a-refresh.md).

**Cause.** The fork holds values of its own copy of an enum in a new field. Main holds them in the old one. With the fork's landed schema as the base, that passed for a change of main's, and the merged column no longer read the new field.

**Fix.** A source's column that only lacks that field is restated as the base stores it (`bypasses`). The target's column is then converted to whichever copy of the enum the merge leaves. Labels are matched by place, so that is a conflict if the source has both renamed and added some.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** That conflict. A fork that has been through such a refresh is not mended.

**Tried afterwards.** It held, on main's server and on a row host, for arrays, a table without a key, a view, a table that the fork made, labels added in turn by both sides, and a child with unmerged rows.
