# Reverting a reclaimed child's merge undoes its rows on main, but not its schema

**Showed.** A branch reverted the merge of a child that had also landed in main, and had been reclaimed. Its own merge undid the rows and files there, and left the column and the table. With the child alive, those go too.

**Cause.** Not traced.

**Open.** No fix has been tried.

**Test.** `test/bugs/merges/B-reverting-a-reclaimed-childs-merge-undoes-its-rows-on-main-but-not-its-schema`, which is expected to fail.
