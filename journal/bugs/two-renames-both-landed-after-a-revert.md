# Two renames of a file both landed after a revert, and one conflict hid another

**How it showed.** Two branches each moved a file, and one reverted an unrelated merge. Their merge had the file twice. Apart from that, a conflict over a rename was listed only once a conflict at its old path had a choice.

**Found by.** The promise check, in runs 49 and 48.

**Cause.** Renames were traced from the plan's one base, which after a revert can be from before the file had that path. And conflicts were kept by path, one to each.

**Fix.** The trace begins from the key's own base, as a join of lines does. Both conflicts are listed.

**Test.** `test/bugs/merges/B-two-renames-of-one-file-both-land-after-a-revert` and `D-a-conflict-at-a-path-hides-one-over-a-rename-from-it`.

**Cost.** None.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
