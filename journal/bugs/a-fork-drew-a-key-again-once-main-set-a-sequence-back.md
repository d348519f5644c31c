# A fork drew a key again once main had set a sequence back

**Showed.** After a `setval` on main, a fork drew keys that it held: if they had been drawn on another row host, if the sequence had a `CACHE`, or if it could `CYCLE`.

**Found by.** An independent test (a model's).

**Cause.** A draw is checked only on suspicion, and three things raised none. The peak knows only its own server's draws. A cached range that ended beyond the held key passed for an old one. A cycling sequence was always taken to have gone round.

**Fix.** All three ways of drawing compare the key with `tine.furthest_taken`, which reads the branch's uses and its ancestors' cuts, and so does not depend on the server. A cached key that is behind those is passed over until a fresh range tells. A sequence is taken to have gone round only within 16,777,216 keys of its end; there a `setval` still cannot be told from that.

The first form of this fix had two bugs, which an independent test found before any release. A host's block that was only older than a merge passed for a `setval`, so the fork went on alone and drew main's keys: such a block is now used up first, like a cache.
And a sequence that had gone round was doubted once the fork took main: the peak and the fork's rows now count too.

**Test.** `test/bugs/operating/B-a-key-is-drawn-again-once-main-sets-a-sequence-back`, and the two cases beside it that first showed it.

**Cost.** One more lookup in each draw, which was lost in the noise of a 1 ms insert. Two sessions of a branch that take turns at a sequence with a `CACHE` each use up a range.
