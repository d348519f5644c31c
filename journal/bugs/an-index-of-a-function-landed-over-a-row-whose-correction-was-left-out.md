# An index of the user's function landed over a row whose correction was left out

**Showed.** A fork corrected a row, and then indexed a function that fails on the old value. A sibling took only the index, with `--since`, and was left with an index that fails on one of its rows.

**Found by.** An independent test of recent fixes (a model's).

**Cause.** [The new index was computed](a-refresh-could-not-bring-an-index-of-your-function.md) only on the rows that the target had written, on the ground that the source has all the others. That does not hold where work is left out.

**Fix.** If this merge or an earlier one leaves out a write to the table, the index is computed on all of the target's rows, even if the target has written none.

**Test.** `B-an-index-of-a-function-lands-over-a-row-whose-correction-was-left-out`, `B-an-index-of-a-function-is-not-computed-on-rows-that-the-target-only-inherits`.

**Cost.** Such a merge reads the whole table, and sends its distinct values to a scratch database.
