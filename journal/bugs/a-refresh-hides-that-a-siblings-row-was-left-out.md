# A refresh hid that a sibling's row had been left out

**Showed.** A fork took a sibling's row and reverted that, or excluded its table. The sibling landed, and the fork took main. The fork's next merge overwrote the sibling's row on main with no conflict.

**Found by.** Whoever fixed the reverts, with random webs of merges. The first guess was their own change, and the build from before it fails too.

**Cause.** A merge looked only at main's history after the cut that its source knows. The refresh moved that cut past the row, but did not bring it, since its origin counted as received. So the origin was never compared with the source's gaps.

**Fix.** If the source has a gap in a third branch, main's history is searched from the cut that both sides inherit (`floor`). A table that is dropped or rewritten asks for those origins too.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** With such a gap, each key's history is read from further back, and all of it for a table that is dropped or lands whole.

**Tried afterwards.** Eight histories in which a fork had reverted or excluded a merge, and then took main's edits, truncation, conversion or new column, gave the same verdicts and rows as on `49fb307`.
