# Small git objects took a node past its memory

**How it showed.** A loose object of 1 MB with no end to its header took a node to 2 GB. So did ten trees that name each other ten times, for a billion paths.

**Found by.** An independent test of the doors (a model's).

**Cause.** The library read a header before the budget was asked. A tree was paid for once, however many paths it lay at.

**Fix.** A header has at most 32 bytes, as in git. Each path that a walk of trees meets is paid for, as is each entry that is kept. No commit or tree over 16 MiB is decoded.

**Test.** `test/bugs/scale/C-a-damaged-git-object-*` and `C-a-commit-of-ten-nested-trees-*`; `TestAnObjectsHeaderIsShort`, `TestATreeIsPaidForAtEachOfItsPaths`.

**Cost.** A join of commits whose changed directories hold over about a million names is a conflict.
