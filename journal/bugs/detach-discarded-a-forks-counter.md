# Detach discarded a fork's counter

**Showed.** A fork's only change was a `setval`. `tine detach` discarded it without `--discard`.

**Found by.** An independent test of upgrades and exports (a model's).

**Cause.** Detach goes by the counts of a dry run of the merge. A merge moves main's sequences up, and does not count that.

**Fix.** Detach also compares each sequence that the branch has set or made with main's, and stops if the branch is ahead.

**Test.** `operating/A-detach-discards-a-forks-counter`.

**Cost.** Two queries for each branch. A merged fork that set a sequence stops detach if main has since set that back.
