# Reverting a reclaimed child's merge undid its rows on main, but not its schema

**Showed.** A branch reverted the merge of a child that had also landed in main, and had been reclaimed. Its own merge undid the rows and files there, and left the column and the table. With the child alive, those go too.

**Found by.** Whoever tried to break the fix for [a sibling](reverting-a-reclaimed-siblings-merge-undoes-it-on-main.md).

**Cause.** Only the child's cut held what both sides had, and it was gone. The base that was left lacked the table, so its drop was no change. A sibling keeps its source's record by borrowing from it, and an ancestor did not.

**Fix.** Once a branch's changes to the schema have gone by two routes, each branch that took them, other than through main, keeps its record. So does whoever they pass them on to.

**Test.** `test/bugs/merges/B-reverting-a-reclaimed-childs-merge-undoes-its-rows-on-main-but-not-its-schema`, and `TestBranchesInAWebHaveAnExactBase`.

**Cost.** Such a branch's versions stay in storage until those that took it are discarded. A branch that 0.4.0 has already forgotten is not brought back.

**Open case.** `test/bugs/merges/D-branches-conflict-once-0-4-0-has-reclaimed-a-third-whose-schema-both-took`: a later change to such a table is a conflict. The same history under this release lands.
