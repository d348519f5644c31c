# --since declined what the ancestor took from a third branch

**Showed.** A winner took a third branch's later work, and was merged with `--since` its parent, which had taken the earlier work. Merging the parent afterwards landed none of that, and said nothing. Nor did merging another fork that had it.

**Found by.** Earlier testing of merges; the second form by the tester of the promises.

**Cause.** A receipt holds all of a branch up to one cut. To record the later work it must cover the earlier, as a gap, and no merge offers what is in a gap.

**Fix.** Such a gap is marked as *owed* (`manifest/owed.go`). A merge whose source has seen any of it, and does not leave it out again, is a conflict. Theirs lands the rest, and makes it an ordinary gap.

**Still open.** The earlier work cannot land: `test/bugs/merges/D-what-since-passed-over-cannot-land-later`. Lowering what the target has received, for that one merge, was weighed.
It would double keyless rows if the source has the later work too, and every fork of main from in between would skip the rows, whose origins it has received. It needs receipts that are sets of stretches, in all three stores.

**Test.** In `test/bugs/merges`, the script of this name and `B-since-declines-what-the-ancestor-took-later-for-an-earlier-fork`; `TestWhatSinceHasPassedOverIsAskedAboutOnce`.

**Cost.** A gap has one more field. The conflict comes even if the branch wrote nothing in that stretch.
