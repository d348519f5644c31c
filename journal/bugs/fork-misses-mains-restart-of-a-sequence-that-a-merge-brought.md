# A fork misses main's restart of a sequence that a merge brought

**Showed.** A fork took a new table with a serial key from main, and inserted. Main ran `TRUNCATE … RESTART IDENTITY`. The fork's next insert failed with a duplicate key.

**Found by.** Whoever fixed refreshes, by reading. A tester then confirmed it.

**Cause.** A fork notices a restart by the reading of the sequence in its cut. It has [none for a sequence that came by a merge](fork-and-main-draw-the-same-numbers-once-its-sequence-has-landed.md).

**Fix.** The same as for [a sequence that the fork made](fork-repeats-its-numbers-when-main-restarts-a-sequence-that-the-fork-made.md), at the same cost.

**Test.** The script of this name in `test/bugs/migrations`.

**Tried afterwards.** Its test passes on PostgreSQL 15, and the fork's own `setval`, restarts and cycles held. Once main restarts the sequence or changes its increment, the fork goes on alone and its keys may conflict with main's, as with a sequence that it inherited. They did not before.
