# `--since` conflicts over a third branch that took only what the target has (open)

**Showed.** Main took `prepared`, and then a third branch took it, with no write in between. A winner took the third's work, and landed with `--since prepared`.
The third's own merge was then a conflict naming `prepared`, although it would skip nothing that main lacks. It lands if the third took `prepared` before main did.

**Found by.** The promise check, three times in one web of [run 18](../promise-checks.md#breaches).

**Cause.** The third's receipt for `prepared` has a later cut than main's, so `stranded` takes the stretch between them for writes that `--since` has skipped. A receipt does not say when a branch last wrote.
The mark for [an empty refresh](since-conflicts-over-a-refresh-that-brought-nothing.md) does not serve, since the third's merge brought the earlier writes.

**Not fixed.** No fix was tried. A receipt would have to record each branch's last write in all three stores, and a mistake there would lose writes where today there is a refusal.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
