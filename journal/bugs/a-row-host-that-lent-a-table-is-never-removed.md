# A row host that lent a table was never removed

**Showed.** A fork on one host made a table, landed in a sibling on another, and was discarded. The removal of its host was accepted, and waited for as long as the sibling lived. With `--lost`, a second sibling stayed live and could not be merged.

**Found by.** The tester of the core, by reading.

**Cause.** The sibling borrows from the fork, which so keeps its record and its place as a base. A removal looked only at ancestry.

**Fix.** Borrowers, and their descendants, depend on the host too: the removal is refused and names one, and `--discard` discards them. A branch that keeps another's record only as a base lets go of it instead.

**Test.** `test/bugs/core/C-a-row-host-that-lent-a-table-is-never-removed`, `test/bugs/core/B-live-branches-that-borrowed-from-a-lost-row-host-cannot-merge`, and `lenders` among the manifest's scripts.

**Cost.** `host remove --discard` ends more branches than it did. Branches that have let go of a base have no exact schema in common, so their changes conflict, and a drop of what that base made can be missed.
