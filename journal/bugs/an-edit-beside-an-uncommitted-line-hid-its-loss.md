# An edit beside an uncommitted line hid its loss

**How it showed.** An engineer had deleted one line on main and added another, and committed neither. A fork reset its tree, deleted the first too, and edited the neighbour of the second. `--combine` dropped the new line.

**Found by.** An independent test of losses (a model's).

**Cause.** The join guessed whether a source had discarded a change or built on it. The shared deletion passed for having kept it, and the edit for a rewrite of the new line.

**Fix.** Nothing is guessed: the merged file must have each uncommitted line. See [the design](../uncommitted-work.md).

**Test.** The shape `edited-beside` of `TestNoMergeRemovesWhatMainHasNotCommitted`, in `test/combine`.

**Cost.** A winner that rewrites such a line on purpose needs a choice.
