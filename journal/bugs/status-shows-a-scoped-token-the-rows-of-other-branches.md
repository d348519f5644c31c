# `status` showed a scoped token other branches' rows

**Showed as:** a token under one fork read a sibling's value and main's, in the conflicts of recent merges.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the status copied each merge's conflicts, whoever asked.

**Fix:** they are listed only if the token reaches both sides. `MayReach` lets a branch that is gone pass, so for one of those the token must reach main.

**Test:** `test/bugs/guards/A-status-shows-a-scoped-token-the-rows-of-other-branches`.

**Cost:** none.
