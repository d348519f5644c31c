# A fork repeats its numbers when main restarts a sequence that the fork made

**Showed.** A fork made a serial column, landed and took main. Main ran `TRUNCATE … RESTART IDENTITY`, and the fork drew 1 again: silently, or with a duplicate key where the column is unique.
When main dropped a sequence that feeds no integer column, the fork's `nextval` failed with "could not open relation with OID". On a row host, the first draw after either was right.

**Found by.** Whoever tried to break [the fix](fork-and-main-draw-the-same-numbers-once-its-sequence-has-landed.md) that brought it. Its author had foreseen both. Before it, and without the refresh, the fork draws 3.

**Cause.** The fork goes over to main's copy, of which its cut has no reading. `tine_run.draw_inherited` then draws unchecked.

**Fix.** `tine_run.draw_brought` compares each key with the furthest that the lineage has drawn or taken in, which `tine.uses` and its cuts already held. If the key is not beyond that, or the sequence is gone, the fork gets a position after its keys.
A key may be low only because it was set aside earlier, in a row host's block or a session's `CACHE`. So those are used up first (`tine.draw_beyond`), and one fresh key decides.

**Rejected.** Comparing a session's first draw with the keys in the fork's rows would take an explicit high key for a restart. Recording the sequence's file would miss `setval`.

**Test.** The script of this name in `test/bugs/migrations`. `B-fork-on-a-row-host-repeats-numbers-of-a-sequence-that-a-merge-brought` has an old block, a child and `setval`.

**Cost.** A query for each such draw: about 95 µs a draw in all, in one run of 20,000 on a very busy machine. Numbers that were set aside are skipped.

**Not covered.** A `setval` on main that goes back only over keys of another of the fork's transactions, which the drawing one cannot see yet.
