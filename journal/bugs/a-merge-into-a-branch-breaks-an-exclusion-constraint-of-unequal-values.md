# A merge into a branch broke an exclusion constraint of unequal values

**Showed.** Under `EXCLUDE (cage WITH =, animal WITH <>)`, a merge into a branch put a zebra beside a lion. Into main it was a conflict.

**Found by.** The tester of the core.

**Cause.** The check asked for more than one match, as if a row always matched itself. Under `<>` or `-|-` it does not.

**Fix.** It allows one match only if the row matches itself.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** Valid rows on both sides, with empty ranges, nulls and equal values under `<>`, were refreshed and merged with no false conflict.
