# A repository stopped joining after `git gc`

**Showed.** Two branches combined in both directions, and ran `git gc`. From then on every merge between them was refused at `.git`, for having no base in common.

**Found by.** A run of [the promise check](../promise-checks.md#runs-34-and-later).

**Cause.** A repository's base must have a `logs/HEAD` that both sides have. `git gc` rewrites that file, and the join keeps the target's. That was recorded as a choice against the source's version,
but one that no merge offers. So the source had seen what was rejected, and could never get the choice.

**Fix.** The record says that the change was absorbed, and the test of a repository's base does not count that as a rejection. The rule for single keys is unchanged.
Nine absorptions in a row then still failed, by pushing the shared version out of the eight copies that a record keeps. So a full record keeps its oldest.

**Test.** `TestRepositoriesGoOnJoiningBothWays`. 24 random histories of twenty such steps also joined.
