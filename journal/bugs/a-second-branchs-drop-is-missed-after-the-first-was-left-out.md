# A second branch's drop was missed after the first's was left out

**Showed.** Two branches dropped one column. A third left the first's drop out, took the second whole, and kept the column.

**Found by.** Whoever fixed the receipts, in random histories.

**Cause.** A drop or an alteration has no identity, so the second looked like the one that was declined.

**Fix.** A declined change that the source really has from the first is in an exact base, unless one of the base's own instants left it out. Only then is the piece heeded (`declined` in `land/pieces.go`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**What failed.** The first case passed: a target's gaps count only in branches that the source knows, so the two must be related.

**Tried afterwards.** In 28 random histories of four branches, one declined another's drop, default or rename by an exclusion, a revert or `--since`, and up to eight merges followed. The declined change never landed, and none of those merges was refused.
