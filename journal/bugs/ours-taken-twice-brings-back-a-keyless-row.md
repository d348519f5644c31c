# Taking ours twice brought back a row without a key

**Seen.** Main and a fork both deleted a row. The fork landed in a trial and in main, each time with ours. The trial's merge then put the row back on main. Release 0.4.0 did not.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The trial's [addition](keyless-choice-makes-a-later-insert-vanish.md) travelled as its own write, after main had already received the removal that it makes up for.

**Fix.** Where the first removal is main's, the addition takes the origin of the second, so the two are received together.

**Test.** The script.

**Cost.** A branch that has the fork's removal, and takes main's by way of the trial, has the same conflict as in a refresh.

**Tried afterwards.** [Two branches' removals](a-keyless-row-comes-back-after-two-removals-reach-main.md) that both reach main ahead of the addition.
