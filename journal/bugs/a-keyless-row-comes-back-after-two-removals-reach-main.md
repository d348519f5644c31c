# A row without a key came back after two removals of it reached main

**Showed.** Two forks deleted one row. A trial took both, and so did main, each with ours for the second. The trial's merge then put the row back on main.

**Found by.** Whoever fixed [ours taken twice](ours-taken-twice-brings-back-a-keyless-row.md), by reading.

**Cause.** The trial makes up for the second removal with an addition, which travels as its own write. Main had received both removals, so it got the addition alone.

**Fix.** The addition names both removals (`tine_settles` in `tine_extra`), merges carry that along, and whoever has received both counts as having received the addition (`HasEntry`).
Giving it the origin of just one would be wrong for a target that has only that one.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A merge into a branch reads the source's entries of a table without a key once more. Where several copies of a row are removed twice, by several transactions, all the additions name one pair.
