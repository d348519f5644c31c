# A drop was missed if 0.4.0 had reclaimed the branch that made the table

**Showed.** Under 0.4.0 a child made a table and a column, landed them in its parent and in main, and was reclaimed. After the upgrade the parent dropped both. Its merge landed with no change to the schema.

**Found by.** It was among the known issues, with no case. Whoever fixed it made the case.

**Cause.** The only base that had the table was the child's cut, which 0.4.0 did not keep. From the base that was left, the parent had changed nothing and main had added a table. Only the source's changes from such a base were conflicts.

**Fix.** A branch keeps every schema that it has had. So an inexact base is given what the target has, and the source has had and undone. That is then a conflict, and ours lands the drop.

**Not built.** A conflict over all that the target has and such a base lacks, which would offer to drop main's own tables. Landing the drop unasked: the base is still not exact, so the [conflict](../../docs/merge-details.md#refusals) stays.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A merge with an inexact base reads its source's earlier schemas. If the source has had and dropped an index of a name that the target has made by itself, that is a conflict too.
