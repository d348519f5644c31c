# A local mount could not leave while a move was stuck

**How it showed.** A local mount was ended while a reset waited for a row host. A file call did not return, and new mounts of the branch got no answer.

**Found by.** Run 40 of [the promise check](../promise-checks.md#runs-40-and-41). It was repeated by holding the move at its steps, and not with a row host.

**Cause.** There were three.

- A branch that was moving refused to lose its owner. The mount gave up after a minute and ended. The move then waited for that owner, until somebody released it.
- On `SIGTERM` a mount first has the kernel write its mappings back. A rebase holds those writes, so the mount never closed its device.
- A writer that a rebase holds makes no call of its own, and so never learnt that the cluster had gone.

Whether the second or third was run 40's call is not known.

**Fix.** A mount may leave of its own accord at any step. If it is being handed to the next branch, the door completes that, and it leaves the next. A mount that must end refuses held writes after ten seconds. And they fail once the mount has had no answer for a minute.

**Test.** `TestALocalMountLeavesWhileAMoveIsStuck`, `TestALocalMountThatIsStoppedInAStuckRebaseEndsItsCalls`, `test/bugs/files/C-a-local-mounts-writers-wait-for-ever-if-the-cluster-goes-in-a-rebase`

**Cost.** None.
