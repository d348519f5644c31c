# Detach discarded work that a branch had reverted, once its source was reclaimed

**Showed.** A child was merged into its parent, discarded and reclaimed. The parent was forked, reverted that merge, and landed. `tine detach` then discarded the new fork, which had the only copy, without `--discard`.
So it did if the work was a cousin's, and to a branch that had taken a fork which then landed with a table left out and was discarded.

**Found by.** Whoever fixed [the same for main](detach-discards-reverted-work-whose-source-was-reclaimed.md), by reading. The other two came of trying it with each kind of source.

**Cause.** A revert asked the tree of branches whether the source descended from its target, which no longer knew. A cousin's work becomes a gap in main's receipt, as does what a merge leaves out,
and detach looked for such gaps only in the work of a branch and its ancestors.

**Fix.** The revert asks the receipt, and takes one from before 0.5.0 for a descendant's. Detach also looks at main's gaps in all that a branch has taken, and stops unless the branch has a gap there too.

**Not done.** Marking the forks of every revert. Reverting a refresh would then stop a detach over work that main has.

**Not covered.** By reading: a branch that left out one table of some work, of which main left out another.

**Test.** The script of this name in `test/bugs/operating`, which also has five kinds of branch that must not stop a detach.

**Cost.** None.

**Tried afterwards.** Twelve branches around a revert, a revert's revert and an exclusion. It stopped for all four that had rows which main lacked, one of them only since this fix. It also stopped for four that had none, having taken the revert or seen it undone, as it did before.
