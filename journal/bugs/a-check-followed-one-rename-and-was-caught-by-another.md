# A check followed one rename, and was caught by another

**Showed.** A fork renamed `price`, and gave that name to `new_price`. Main added a check of both. After a rebase it read `price >= price`. No release had this.

**Found by.** An independent reading of the fixes (a model's).

**Cause.** The name that had been taken was left for `checkNames`, and the other respelled. But `checkNames` reports only a side's own text.

**Fix.** A definition with any such name is not respelled, and so is a conflict.

**Test.** `B-a-rebase-binds-mains-new-check-to-the-wrong-column-after-two-renames`.

**Cost.** None.
