# Removing `.tine` under a path lost all of a local mount's work

**How it showed.** A mount with `--path` had a `.tine` at its root, and `git clean` removed it. No batch could be sent from then on.

**Found by.** An independent test of the clients (a model's).

**Cause.** The mount refused only to make that name. The door refused every change at or below it.

**Fix.** The door too refuses only what makes the name. A rename onto it is now refused by the mount, which had overlooked the refusal when the name was taken.

A mount that cannot send its changes now still answers a reset, which needs none of them. And one whose path has gone before it takes the branch accepts no change.

**Test.** `TestALocalMountSendsAllThatItAcceptsOfTheReservedName`, `test/bugs/files/A-removing-dot-tine-under-a-path-loses-all-of-a-local-mounts-work`

**Cost.** None.
