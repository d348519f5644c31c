# A rewritten table conflicted in the merge that landed what `--since` had passed over

**Showed.** A fork took main, and its parent then refused it: "the source has rewritten this table, and an earlier merge left changes to it out". None of those branches had left anything out.

**Found by.** The check of the promises, seed 74, three times in one web.

**Cause.** Another web had merged into main with `--since` four seconds before the parent was forked, and landed the rest two seconds after. So the parent inherited an owed gap, which covers every table.
`checkGaps` took it for declined, although the refused merge would have filled it. The first guess, that the servers' crash during a refresh mattered, was not needed.

**Fix.** A gap that the merge reopens does not count.

**Test.** The script of this name in `test/bugs/merges`. The web itself was not replayed.

**Cost.** None.

**Tried afterwards.** Whether main or the child had rewritten the table, each row landed once, also when the fork and the prepared branch were merged into main afterwards.
