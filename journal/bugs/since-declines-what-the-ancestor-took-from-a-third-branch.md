# --since declines what the ancestor took from a third branch

This is open.

- **Seen.** A winner took a third branch's later work, and was merged with `--since` its parent, which had taken the earlier work. Merging the parent afterwards landed none of that.
- **Cause.** A receipt holds all of a branch up to one cut. To record the later work it must cover the earlier, as a gap, and no merge offers what is in a gap.
- **Test.** `test/bugs/merges/B-since-declines-what-the-ancestor-took-from-a-third-branch`
- **What was considered.** Refusing the first merge would stop winners that refresh. Offering a gap again needs receipts that are sets of stretches, in all three stores.
