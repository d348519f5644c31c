# A revert brings back a file that a later merge removed too

**How it showed.** Two forks removed one file and one object, made one empty directory, and landed. Reverting the first merge brought the two back and removed the directory, with no conflict.

**Found by.** The tester of the core.

**Cause.** An equal removal or directory is received and lands no version, unlike [equal contents](revert-removes-a-file-that-a-later-merge-added-too.md).

**Fix.** The second merge lands a version with two names: its own origin, and the first one's, as [a choice](../choices-as-writes.md) has. A revert of the first merge finds a later write.
A revert of the second puts the first one's name back. The promise check used to demand the opposite, and its rule changed with this.

**Tried.** Three fixes with one origin were built first. Each passed the case, and each refused work that used to land.

| The second merge lands | What is then a false conflict |
|---|---|
| Its own version, as for equal contents | Making the file again, in the first fork or in one made between the merges: at its merge, with `--combine` too, and at its refresh |
| A new version with the first one's origin | The merge of the fork made between them. A plan leaves out the receipts that both sides inherit, so it does not know that origin. |
| That, and a version counts as unchanged if the base has its origin | None of those, and `TestRandomTrees` passes. But a revert of the second merge then writes the removal again, as main's own. After it the first cannot be reverted, and a fork that makes the file again conflicts. |

A version has one origin, and this needs two: the removal must stay the first fork's for merges, and be the second's for reverts.

**Test.** `test/bugs/merges/B-revert-brings-back-a-file-that-a-later-merge-removed-too`, which also has each false conflict of that table.

**Cost.** One version for each equal removal or directory.
