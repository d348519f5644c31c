# `--combine` joined a row that a fork had renewed before an upgrade

**Showed.** Under 0.6.0 a fork deleted a row and inserted another with its key. After the upgrade, `--combine` gave the new row main's update of the old.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The upgrade [marked](../rows-and-their-keys.md) only main's history. A fork's versions do not say that they followed a deletion, and reclaim takes that within seconds.

**Fix.** The upgrade marks every row that a branch has written as in doubt, and such a row is not joined. A plain mark of renewal would also have made a conflict of each new child of an edited row, in merges that join nothing.

**Test.** `B-after-an-upgrade-combine-gives-mains-update-to-a-row-that-a-fork-inserted-anew`.

**Cost.** The upgrade rewrites branches' rows once. Those that both sides changed need a choice.

**Afterwards.** At first a merge did not pass the doubt on, so an older fork could be joined with the row where that had landed. It now travels like the other marks: `B-after-an-upgrade-combine-joins-a-row-that-was-inserted-anew-once-it-has-been-merged`.

A row that had landed on main before the upgrade still passed for an update, as an independent test (a model's) found. Main's origins now get the mark too: `B-after-an-upgrade-combine-joins-a-row-that-was-inserted-anew-and-landed-before-it`.

**What can be told.** A doubt from before a join's base refuses nothing, by the row's [birth](../rows-and-their-keys.md#births). A later one must: once reclaim has run, 0.6.0's renewal and its update of the same columns have left the same version.
An unchanged `created_at` would be good evidence, but a guess, and was not used.
