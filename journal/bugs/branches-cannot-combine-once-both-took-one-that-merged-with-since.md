# Branches cannot combine once both took one that merged with `--since` (open)

**Showed.** A third branch took a winner with `--since prepared`. The winner and `prepared` both took the third, and changed lines that are apart. `--combine` refused, since "each side has taken a merge that the other lacks". Without that `--since` it joins them.

**Found by.** The promise check, in [run 18](../promise-checks.md#breaches).

**Cause.** By reading: the third's cut is the base, and it has left out work that both sides have. [Combining](../../docs/combining.md) names that limit.
From such a base, one side's undoing of that work would look like no change.

**Not fixed.** No fix was tried. It needs a base for each key, since receipts do not say at which keys something was left out.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
