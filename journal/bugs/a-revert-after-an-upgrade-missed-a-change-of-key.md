# A revert after an upgrade missed a change of key

**Showed.** Under 0.6.0 a fork took a change of key from main. After the upgrade it reverted that, and landed with ours. The row lost its value in a column that only main had, and no conflict said so.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The upgrade [marked](../rows-and-their-keys.md) main's history, but not the versions that merges had copied from it.

**Fix.** It marks those too. The marks are a guess, so the value does not follow the row: a conflict names the column, and says what ours would do.

**Test.** `B-after-an-upgrade-a-reverted-change-of-key-loses-mains-value`.

**Cost.** The upgrade reads branches' rows once more.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
