# Generated keys

## The problem

Two siblings that insert with a generated key must both merge, so their keys must differ. But a branch must not be able to set, reset or exhaust main's sequence, and at the target rate rollouts draw 30
million keys an hour. That would use up an `integer` in three days.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| A counter for each branch, renumbered at the merge | Keys are already in files, objects and other rows by then. |
| A range for each branch | 100,000 live branches do not fit an `integer`, and keys no longer rise with time. |
| Reuse the keys of discarded branches | A new row could get a smaller key than rows that its branch already sees. |
| Draw from main's sequence, up to a ceiling | Gaps, and the allowance can run out. |

Branches together get half of what a sequence had left when the first of them used it. Past that, their `nextval` fails with `2200H` and a hint to widen the sequence, and main still has the other half.
Changing the maximum sets a new ceiling. A `bigint` never gets there. An `integer` does after about 36 hours at the target rate, and a runaway branch can use up its siblings' share.

## `setval`

It was refused at first. But Django calls `setval(…, max(id))` after loading any fixture, and only wants later keys to lie beyond that value. Drawing gets there too, and takes nothing that `nextval` would not
give. So `setval` draws forward, up to a million values.

A value that is already behind needs nothing done, unless the caller meant to rewind. At first only constants were refused, so a computed rewind did nothing and reported success. Now any such value is refused unless it is computed with
`max`. Refusing that too would fail Django's fixtures whenever a sibling had drawn a key.
