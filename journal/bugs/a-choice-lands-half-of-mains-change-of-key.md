# A choice landed half of a change of key

**Showed.** Theirs deleted or doubled a row whose key main, or a reverted merge, had changed along with another column. In a plain merge it doubled a row that had only been asked about as another's half. Ours left a row under two keys.

**Found by.** An independent test of the manual's promises (a model's).

**Cause.** Main and reverts had no marks. Halves were sought only for the first rows left out, and a moved row's removal was paired with unrelated edits. Nothing read the target's marks.

**Fix.** [Marks](../rows-and-their-keys.md) on main, through merges and in reverts. Halves are sought for all that is left out. Ours for a key that the target's row has left is a further conflict.

**Test.** `A-theirs-in-a-revert-deletes-a-row-whose-key-the-merge-had-changed`, `B-theirs-lands-half-of-mains-update-of-a-key-and-another-column`, `B-theirs-for-a-row-that-main-deleted-doubles-another-whose-key-the-fork-changed`, `A-theirs-in-a-revert-deletes-a-row-whose-key-0-6-0-had-changed`, and `TestOursAsksBeforeItLeavesARowUnderTwoKeys`.

**Cost.** Format 7. A change of key on main writes two more rows.
