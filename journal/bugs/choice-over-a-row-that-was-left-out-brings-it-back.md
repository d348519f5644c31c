# A choice of ours brought back a row that main had deleted

**Seen.** A refresh left out a table without a key, and so one of main's new rows. Main deleted that row. The next refresh took ours over it, and the fork's merge then put the row on main.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The fix for [a ledger at minus one](keyless-choice-makes-a-later-insert-vanish.md) gives the target an addition, which travels. That is right only where a second removal travels with it.

**Fix.** If the target has no removal of that row which the source does not know, the addition stays in the branch, as a cancellation does.

**Test.** `TestRemovingARowThatWasLeftOutDoesNotBringItBack`.

**Cost.** Such a choice also reads the target's removals.
