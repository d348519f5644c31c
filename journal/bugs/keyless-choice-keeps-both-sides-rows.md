# Either choice kept both sides' versions of a row with no key

**Seen.** Main and a fork updated the one row of a table with no key. Either choice left two rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The conflict is over the removal alone, and each side's addition stayed.

**Fix.** After theirs, the source's additions are a further conflict: see [the half of an update](keyless-choice-of-theirs-deletes-the-row.md). Ours is refused if the target has rows that the source lacks, since any of them may be its version of the row.

**Test.** The script, and `TestAChoiceTakesNoHalfOfAnUpdate`.

**Cost.** Ours cannot settle two updates of such a row. Checking that choice reads the table on both sides.
