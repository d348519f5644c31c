# Combining lost an undoing if its base had taken a child with `--since`

**Showed.** Main and a fork both had an ancestor's edit, and a third branch that had taken the ancestor's child without it. Main undid the edit. The fork's merge with `--combine` brought it back, with no conflict.

**Found by.** Whoever traced `TestRandomTrees`, whose model made the same mistake at seeds 19 and 20, where the product did not.

**Cause.** In the search for the latest shared cuts, the ancestor's gave way to the child's, and that to the third branch's, which does not hold the ancestor's. So the base lacked a write that both sides had.

**Fix.** The search is repeated until the cuts that remain hold every shared one (`manifest/bases.go`). The model does likewise.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Such a merge has one more base, and joins nothing if that makes three.
