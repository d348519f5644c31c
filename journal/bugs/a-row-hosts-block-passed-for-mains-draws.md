# A row host's block passed for main's draws

**Showed.** On a row host, a rebase undid the restart of a sequence from which only the fork had drawn.

**Found by.** An independent test of [the earlier fix](a-rebase-undoes-a-restart-or-a-setval.md) (a model's).

**Cause.** Main's sequence stood at the end of the block that it had lent, which is beyond the fork's last draw.

**Fix.** If the fork made the host's last draw, the rest of that block does not count.

**Test.** `merges/B-on-a-row-host-a-rebase-undoes-the-restart-of-a-sequence-from-which-only-the-fork-has-drawn`.

**Cost.** None.
