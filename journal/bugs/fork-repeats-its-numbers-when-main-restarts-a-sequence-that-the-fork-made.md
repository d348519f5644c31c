# A fork repeats its numbers when main restarts a sequence that the fork made

**Showed.** A fork made a serial column, landed and took main. Main ran `TRUNCATE … RESTART IDENTITY`, and the fork drew 1 again: silently, or with a duplicate key where the column is unique.
When main dropped a sequence that feeds no integer column, the fork's `nextval` failed with "could not open relation with OID". On a row host, the first draw after either was right.

**Found by.** Whoever tried to break [the fix](fork-and-main-draw-the-same-numbers-once-its-sequence-has-landed.md) that brought it. Its author had foreseen both. Before it, and without the refresh, the fork draws 3.

**Cause.** The fork goes over to main's copy, of which its cut has no reading. `tine_run.draw_inherited` then draws unchecked.

**Open.** No fix was built. Comparing each session's first draw with the keys that the fork holds would take an explicit high key for a restart, and the fork would then draw main's numbers.
The refresh has to record a reading, for the fork and its later forks. The earlier fix stays, since without it the numbers repeat whatever main does.

**Test.** The script of this name in `test/bugs/migrations`.
