# What an earlier release left out counted as seen

- **Seen.** A fork that had refreshed with `--exclude` under 0.4.0, or reverted a refresh, overwrote main's row, file and object after the upgrade, with no conflict.
- **Cause.** Such a receipt has no gaps, and only drops were doubted. A decision of 0.4.0 that was replayed from the log after the upgrade would have got a receipt that is sure; that was found by reading.
- **Fix.** A receipt remembers the last cut that came under an earlier release. A plan treats all up to that cut as a gap, but for what both sides inherit, and a third branch's cut that one side has handed to the other since. A decision now says that its report is complete.
- **Test.** `heedLeftOut` in `test/upgrade`, on data of 0.4.0 that was recorded again with such merges.
- **Cost.** A branch that merged in both directions across the upgrade meets one conflict at each such key that it overwrites, even if nothing was left out. Fresh forks meet none with main.
- **Not tested.** Tables without a key.
- **What failed.** The first try took the target's present for a gap's start, which has no snapshot.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
