# A merge undid what main had committed

**How it showed.** After a fork's `git reset --hard`, main's newly committed work left its index and files. Main's `git revert` of a commit that both had pulled was undone.

**Found by.** An independent test of landings (a model's).

**Cause.** Commits, index and files each merged from the shared instant.

**Fix.** [They merge on top of each other](../git-in-layers.md), from git's merge base.

**Test.** `test/bugs/merges/A-combine-undoes-*`, `TestWorkThatChangesItsLayerStays`, `TestLandingsEndAsAPullOnADiskOrAreRefused`

**Cost.** A plain merge reads three indexes if the target has written its own. A repository that borrows its commits through alternates is refused once both sides have changed it.
