# Reclaim voids a choice at a row that a fork inherited (open)

**Showed.** A merge into a fork was repeated with a choice for each conflict. It was refused at one of those rows, under a new ID, though nobody had written it. Choosing again lands it.

**Found by.** `TestRandomTrees`, once, at seed 25.

**Cause.** A row's conflict is named by the transaction that wrote the target's version. For a version of main's, that is read from the history row that the transaction ended.
Reclaim keeps the first such row after each cut, and the last of all. So if main wrote a row twice before the fork and again after it, the second write's record may go, and the first then names the version.
In seed 25 main wrote the row at steps 217 and 220, was forked, and took a merge of it at step 320. The merge of step 364 was refused.

**Not fixed.** Each of these was given up on reading.

- A fixed name for whatever a fork inherits. A choice would then hold in a later fork that shows another version, and the merge queue makes a new one for each try.
- A name from the fork's cut. A choice made in the queue's trial would no longer hold on main.
- A name from the row's values. A write that puts the same values back would not void the choice.
- The writer that the next history row records. It records none after a deletion, as in seed 25.
- Keeping the last history row before each cut too. That would work, but up to doubles the history of busy rows, and changes the rule by which it is pruned.

**The usual seeds.** Their repeated merges were listed, with main's writes of each contested row. Two have this shape, both in seed 4, at steps 252 and 289. Main wrote that row at steps 36, 56 and 205.
They fail only if the one pruning of that record falls between a merge's two calls. None happens while any seed keeps a cut of main from between the first two writes, and even seeds keep one for each merge into main that they do not revert. It has not been seen there.

**Test.** `test/bugs/merges/D-reclaim-voids-a-choice-at-a-row-that-a-fork-inherited`, marked as open. A snapshot holds the pruning back until the conflict has been reported.
