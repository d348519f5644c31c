# `git gc` conflicts over a directory of objects, after a join

**Showed.** A merge with `--combine` was refused with `tree_shape`: a directory in `.git/objects` "would be removed, but would still hold" an object.

**Found by.** The promise check, in [run 18](../promise-checks.md#breaches).

**Cause.** A join removes none of the target's objects, so after the source's `git gc` the target has loose ones that the source has only packed. The source's next commit made one of their directories again, and its next `git gc` removed it.
The source had by then seen all of the target's writes, so its files landed as they were, that removal among them.

**Fix.** The removal of a directory of objects does not land while anything stays in it.

**Wrong guess.** That the dead node, or the repeated call, had a part in it.

**Test.** `test/bugs/merges/D-git-gc-conflicts-over-a-directory-of-objects-after-a-join`.

**Cost.** None. It changes only merges that were refused.

**Tried afterwards.** Eight merges went both ways between a fork and main, with `git gc` on each side and split commit graphs. All landed, and `git fsck` and `git commit-graph verify` passed on both. The case fails on the earlier build.
