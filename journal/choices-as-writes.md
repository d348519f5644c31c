# A choice is a write

This was never released: [ancestry by key](ancestry-by-key.md) replaced it. The counter-examples still hold.

## Problem

A choice used to write no version of its own. Ours landed the source's version under its origin, and theirs wrote nothing. Either way the receipt then covered both versions.

A child took main with ours, and its parent landed with ours. Each side had now received both prices, and they showed different ones. A refresh, a diff and a merge each said "0 rows".
The child edited another column and landed, and main's price changed with no conflict. Random histories against a model found it. Git conflicts there. Files and objects did the same.

## Options

Only the last was built. The others were settled by counter-example.

| Option | Against it |
|---|---|
| The choice is the target's own write, as a join is | Right, and conflicts falsely all the time. A winner that landed with ours conflicts with its own row at its next merge. After theirs, every fork that edits that row conflicts, though main's value never changed. |
| The same, but only ours, or only in branches | Two choices of theirs diverge in just the same way. And a child's choice would then land over main's unasked. |
| Compare values when each side has a choice that the other lacks | Receipts know merges and not keys. A busy main always has a choice that a fork lacks. |
| **The write names the version that it kept, and the one that it rejected** | A few dozen bytes for each choice, and a column in main's origins. |

Such a version *gives way* to a side that has seen what it kept and not what it rejected. The write is the safe part, and the names only take conflicts away. So any path that drops them, such as
the copy of a rewritten table, costs a false conflict and no more. Several choices in a row keep up to eight pairs of names, so that a hot row which turns winners away still gives way to all its forks.

Where main keeps its row, only an origin is stored. The user's table is not written, so no trigger fires and nothing is replicated.

## Wrong guesses

- **A choice of what the target already shows can be skipped.** The target would get the receipt and not the names, and an opposite choice would later land over it. It stores them, and counts no change.
- **Not having seen the rejected version is enough.** If main writes again between the two choices, the child has chosen an earlier price of main's, and has never seen the later one. The exact test needs the
  key's whole past, which [ancestry by key](ancestry-by-key.md) has. Until then, nothing gives way unless one instant holds all that the sides share. Opposite choices always leave two. A later merge that excludes the key
  gives them one again, so both sides must also have seen the key's version there.
- **A choice can be withheld from a branch that had excluded the version that it kept.** The branch would count as having seen the choice, and could overwrite it. So it lands there, like any later write.

## Choices that are not between two versions

Theirs can also settle a unique or foreign key, a double rename or the shape of the tree. It then keeps out a row or file that the target never wrote. The receipt covered that all the same, so the
target's own later row at that key replaced the source's with no conflict. Writing this choice as a version would be wrong: a fork that kept one of main's orders out of a refresh would delete it from main
by landing. So such a key counts as excluded. Rows are named one by one if there are at most 256 and their key is of integers, text or UUIDs. Otherwise it goes for all that the merge brought of that table.

## What is left

After crossed merges a choice conflicts where it could have given way.

## Tests

`B-opposite-choices-never-meet-and-a-later-edit-overwrites-mains` and `D-a-choice-conflicts-with-work-that-was-built-on-what-it-kept`, in `test/bugs/merges`. So is `B-a-file-that-a-choice-kept-out-is-overwritten`. `test/sql/merge_chosen_test.go` has the ways of storing a row.
`TestRandomTrees`, `TestRandomSchemaHistories` and the promise check have the rule.

## A second reader

Wrote a model that knows nothing of giving way: it keeps, for each branch and key, the set of values that the branch has seen. Sixty random histories of up to five branches, with rows and files,
made 1,332 merges in every direction, with 443 choices and some exclusions. No value was replaced by a side that had not seen it, none was withheld, and each of 313 merges there and back left both sides equal.
It made no deletion, revert or `--since`.
